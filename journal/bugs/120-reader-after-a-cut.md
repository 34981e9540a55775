# 120: a read that had waited through a cut gave EIO

**Showed.** The file had been replaced during the cut, and was purged while the read waited for its region's storage nodes.

**Cause.** Retention ran while the region could not see the removal, and a waiting read held nothing.

**Fix.** Retention is counted from when the last tide mark passed the removal. And a read that waits for blocks that are out of reach *pins* its file, at most four times in a retention period. A pin ages as a removal does, and puts off the purge for no longer than `region_grace`. A read of a lost file pins nothing.

**Test.** `120-reader-gets-eio-after-a-cut.py`, `absent_regions::retention_is_counted_from_when_a_region_shows_the_removal`, `absent_regions::a_removed_file_is_kept_while_a_read_waits_for_its_storage_nodes`.

**Cost.** After a region's return, what was removed in its absence keeps its room for one more retention period. Protocol: `Pin`. Store: two rows for a pin.

**Since.** Every open file is now pinned, whether or not a read waits, and a lost one too: see 616.
