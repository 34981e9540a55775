# 616: the benchmark was told "no such file" by a read of an open file

**Showed.** It was seen three times with a retention of 6 s, and was not reproduced here.

**Cause.** By reading: a reader whose version had been purged said `NotFound`, and the benchmark took that for an answer about the name. See also [120](120-reader-after-a-cut.md).

**Fix.** `Reader::read`, `read_to_end` and `open_found` say "retry later". `read_at` still says `NotFound`, since a mount must know that no retry helps.

**Test.** The simulator accepts that answer only once the retention has passed (`lab/src/drive.rs`), and never `NotFound`. Nor does the fault runner excuse `Pruned` (`trial/src/load/hand.rs`).

**Cost.** None.

**Still open.** A file that is merely open is purged under its reader, which `open-file-is-purged-under-its-reader.py` shows. Having the benchmark take that answer for "retry" was tried and
undone, since it only hid the bug. Every open reader would have to pin its file, as one that waits now does. That is what to try next.
