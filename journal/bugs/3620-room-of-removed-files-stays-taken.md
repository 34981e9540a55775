# 3620: the room of removed files once stayed taken

**Found by** a full run of the tests at f1a63295.

**Showed.** `three_times_the_capacity_passes_through_and_the_space_comes_back` waited two minutes in vain for the disks to hold no more than 5% above what they had at first. It had passed in two full runs of nearly the same servers, and passed in four reruns. No file was lost.

**Cause.** Not known. One storage node warned that "a span of a file that was never saved is beyond repair", so a disk was being filled while that span was being written or erased. One stray span of 1 MB is about all that the test allows. We guess that it stays until `abandon_after`. We did not find out whether older builds do the same.

**Open, and nothing was built.**

**Tests.** `3620-room-of-removed-files-stays-taken.py` has the same load, and is allowed to fail. It did not show the bug in its one run. The test that failed is unchanged, so it can fail again.
