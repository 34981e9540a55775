# 1304: `check` passed over files that no region in reach had

**Showed.** The primary was lost before the west had copied a file. `cat` there said "retry", and `check --contents` exited with 0.

**Cause.** A file that a region had yet to copy was left to the check of a region that has it, even when that region was not being checked.

**Fix.** It is left only to a region that the same command checks. Otherwise each of its spans is visited where it should be, and then in every other region, at the depth that was asked for. A span that no region can give is an `unreachable-span`. Reporting every uncopied file would have been simpler, but would fail a sound cluster that is being written to.

On real processes the check then often ended with "the node has not caught up". The tide mark waits for the shards alone, so the region's coordinator can stop just short of it for good. If it has, and the primary cannot be reached, the comparison with the coordinator is left out.

**Test.** `a_check_of_one_region_names_what_it_has_not_copied_and_cannot_reach`, in the simulator.

**Cost.** A check of one region with `--contents` reads that region's backlog across the link.
