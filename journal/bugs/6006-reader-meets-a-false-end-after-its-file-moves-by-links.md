# 6006: a reader meets a false end after its file moves by links

**Open.** No fix has been tried.

**Found by** a tester of the core.

**Shows.** After 20 such moves, and 3 s after the append, `read` gives the old bytes and then the end (M10, M23).

**Cause, by reading.** `follow` (`mount/src/fs/versions.rs`) returns after one hop along a link, and a read takes the length of that hop for the end.

**Fix left to try.** Loop until the trail reaches a live name, or ends.

**Test.** `6006-reader-meets-a-false-end-after-its-file-moves-by-links.py` is expected to fail.
