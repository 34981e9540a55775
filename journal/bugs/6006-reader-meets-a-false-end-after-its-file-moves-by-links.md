# 6006: a reader meets a false end after its file moves by links

**Found by** a tester of the core.

**Showed.** After 20 such moves, and 3 s after the append, `read` gives the old bytes and then the end (M10, M23).

**Cause.** `follow` (`mount/src/fs/versions.rs`) returns after one hop along a link, and a read takes the length of that hop for the end.

**Fix.** It goes on until the trail reaches a live name, or ends. The trail notes each hop, so a look that is cut short, as that of an `fstat` is after a second, leaves the next one due.

**Cost.** That one read waits for a few requests for each move.

**Test.** `6006-reader-meets-a-false-end-after-its-file-moves-by-links.py`.
