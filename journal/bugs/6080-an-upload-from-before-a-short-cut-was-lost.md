# 6080: an upload that began before a short cut was lost

**Found by** a tester of the fix of [5010](5010-a-put-in-a-cut-kept-its-room.md), which had caused it. It was in no release.

**Showed.** A file was opened while all was well, and its first span filled during a cut of some seconds. That write got `EROFS`, and the job lost its output.

**Cause.** The writer asked only whether it was younger than its client's timeout, and not whether it had been opened in the cut.

**Fix.** It notes at the open whether its region has posted a cut. The age is a constant 30 s, so a long timeout does not widen it.

**Cost.** None.

**Test.** `regions/6080-*.py`.
