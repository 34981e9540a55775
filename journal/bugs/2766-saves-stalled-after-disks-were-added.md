# 2766: saves stalled after disks were added

**Found by** a tester.

**Showed.** While volumes moved to new disks, a running mount's saves of 1 MB took 10 to 21 s.

**Cause.** "A later epoch" struck one volume out of a sample of up to 128, and each further try paused for up to a second.

**Fix.** That answer ends the whole sample.

**Cost.** One more call to the registry for each such answer.

**Tests.** `a_volume_that_has_moved_ends_the_whole_sample`. The tester's script shows the stall only with an optimized binary.
