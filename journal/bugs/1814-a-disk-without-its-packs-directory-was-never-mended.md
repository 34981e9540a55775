# 1814: a disk that lost its directory `packs` was never mended

**Found by.** The review of f470ff93.

**Showed.** Each scrub found the blocks damaged and failed to write them. `status` said OK.

**Cause.** Only a start made the directory. The probe wrote at the disk's root, and passed. A failed mend was dropped with a debug line.

**Fix.** The probe after a failure makes both of the store's directories again, once it has found the disk's identity in place, and fails if one cannot be read. A mend that fails has its span listed as incomplete in the registry. The volume then counts as degraded, and the span is tried again until it is whole.

**Options that lost.** Making the directory where a segment is begun would also write into a disk that has been emptied, and has no identity. It was not built.

**Cost.** None while mends succeed.

**Test.** `1814-disk-that-loses-its-packs-directory-is-never-mended.py`.

**A fault of the first fix.** It reported every failed mend, also of a block that had not been copied yet, or whose geometry was made up. So any user's report could have spans counted as lost, which `reports_of_blocks_that_are_sound_or_uncopied…` caught. Only real spans of files that the region has are reported now.
