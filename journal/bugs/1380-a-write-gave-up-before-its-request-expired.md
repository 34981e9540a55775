# 1380: a write gave up before its request had expired

**Showed.** An unrelated change moved the simulator's schedule, and a removal that had timed out undid another client's later write.

**Cause.** A request may run until its caller's deadline. But the retry loop gave up as soon as its next pause would have crossed the deadline, which can be a second earlier.

**Fix.** A write whose outcome is unknown waits out its deadline.

**Test.** `a_write_that_has_timed_out_does_not_undo_that_of_another_client`, unchanged. It had passed by the luck of its seed.

**Cost.** Such a write takes its whole timeout.

The same shift of schedules once made `every_listed_name_can_be_used_and_removed` fail: after one replica set was restored alone, `rm -r` of a directory said "directory not empty". A later shift hid it again. It was not diagnosed.
