# 5705: the console goes blank without the primary

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a.

**Shows.** The west's disks are not shown and Files fails, though `ls` works in the west (T5).

**Cause, by reading.** The console has one client, of one region, and takes the list of disks and every listing from that region.

**Fix left to try.** Turn to a region that answers, and say which.

**Test.** `5705-console-goes-blank-without-the-primary.py` is expected to fail.
