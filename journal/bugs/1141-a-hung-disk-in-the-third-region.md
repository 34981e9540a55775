# 1141: one disk that hung in a third region held up readers while the origin was down

**Showed.** In the simulator, a read of a file that only the third region could give took 17 s while one disk there hung. [1018](1018-a-hung-disk-abroad-held-up-reads.md) had mended only reads from the origin.

**Cause.** A courier asks the disks of such a region whether they have the span, and waited for every answer.

**Fix.** Once a reader has waited for 2 s, it goes on without the rest, as it does for its own region's disks.

**Test.** `or_a_disk_of_the_third_region_while_their_origin_is_down`.

**Cost.** None. Such a read still takes up to 4 s more than usual.
