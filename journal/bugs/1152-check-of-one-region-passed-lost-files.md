# 1152: `check` of one region passed files that it knew to be lost

**Showed.** The west lost its storage before 15 files were copied, and was rebuilt. `status` said that the east "cannot copy 15 files", and that `check` names them.
With `TIDEWATER_REGION=east`, `check` exited with 0 and named none.

**Cause.** The fix of [121](121-check-passed-files-lost-with-a-region.md) left an uncopied file to the region that should have it, as long as that is in the cluster, even if that one is not being checked.

**Fix.** Once a region has marked its copy as lost, the record names no other region, so the blocks are looked for here.

**Test.** `replacements::a_check_of_one_region_names_a_file_that_it_has_found_lost_in_another`.

**Cost.** A check of all regions reports such a file once for each. No layout changes.
