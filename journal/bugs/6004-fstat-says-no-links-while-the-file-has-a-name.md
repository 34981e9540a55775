# 6004: `fstat` says no links while the file has a name

**Open.** No fix has been tried.

**Found by** a tester of the core.

**Shows.** `st_nlink` is 0 for good, where a local disk says 1 (V2). Programs take that for "deleted".

**Cause, by reading.** `Inodes::take` (`mount/src/inodes.rs`) clears `has_name`, and `follow_link` finds the surviving name but does not set it again.

**Fix left to try.** Count 1 unless the file's trail has ended with no successor.

**Test.** `6004-fstat-says-no-links-while-the-file-has-a-name.py` is expected to fail.
