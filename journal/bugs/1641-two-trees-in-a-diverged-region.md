# 1641: a diverged region showed two trees

**Showed.** `nor_if_only_a_node_that_lacks_the_file_is_back` failed in the simulator after an unrelated change: a client was told that a file did not exist which its region still had.

**Cause.** The primary had been restored from images, and two of three learners had writes that it gave up. The third lacked those, so it followed the restored history.
It then served reads at the region's mark, from that other history. The test had passed whenever another node was ready first.

**Fix.** Nodes tell each other which leaps they have applied. One that has applied more than most of its set serves no reads, provided that one of those can.

**Test.** That one, and `a_node_that_follows_a_leap_alone_leaves_the_reads_to_the_others`.
