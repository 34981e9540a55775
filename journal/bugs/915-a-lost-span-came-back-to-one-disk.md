# 915: `status` said OK over a span that had come back to only one of its disks

**Showed.** A region had lost five spans. Two of its three storage nodes were paused when another region gave them back. After those resumed, `status` said OK and `admin wait-healthy`
returned, while the region had one copy of each, until the next scrub.

**Cause.** A span was struck off the list of losses once the disks that answered had it. A disk compares itself with its peers when it starts, but not when it was only out of reach.

**Fix.** Such a span goes on a second list in the registry, `Losses::incomplete`. Its volume counts as degraded, and it is tried again whenever all of its disks answer, until each has its block.

**Test.** `disks_that_were_out_of_reach_when_a_lost_span_came_back_are_given_it_too`.

**Cost.** The registry has a new table, and its log a new field. While the list is not empty, a silent node of the region cannot be removed, as with lost spans.

**Left.** The list holds 4,096 spans. Beyond those, and for a disk that goes out of reach in the seconds between its own check and the audit of a suspect volume, the missing blocks wait for the scrub or a reader.
