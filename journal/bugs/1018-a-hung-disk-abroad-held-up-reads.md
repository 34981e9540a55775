# 1018: one disk that hung in a file's origin held up its readers elsewhere

**Showed.** In the simulator, a read of a file that was not yet copied took 30 s while one disk of the region that wrote it hung. [998](998-a-hung-disk-held-up-reads-from-abroad.md) had mended only the reader's own region.

**Cause.** A courier reads as few blocks as give the span, and asked for another only when a read had failed.

**Fix.** While a reader waits, the courier asks for one more block whenever no bytes of its reads have moved for 2 s, and takes those that come first. Reads that are only slow on a narrow link are not hedged, and neither is the backlog.

**Test.** `and_while_a_disk_of_their_origin_hangs`.

**Cost.** Such a read still takes 2 s more. If the origin's disks are that slow, up to two more blocks of a span cross the link.
