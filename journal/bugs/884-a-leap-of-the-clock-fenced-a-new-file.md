# 884: a file was fenced as abandoned within a tenth of a second of its first block

**Showed.** Seed 499 of the simulator, with the draws of that day: a `put` was told `Fenced` after 0.4 s. The coordinator's replica set, one of two, had just restarted.

**Cause.** That set had been idle, so it started with a clock that was 20 s behind, and leapt when it heard the other set. A keeper took the new file for one from the future, and counted it as born at the time that it had read. After the leap that was longer ago than `abandon_after`.

**Fix.** A file counts as born when it was found only while its own birth is still in the future, and only once `abandon_after` has passed on the keeper's own clock too.

**Test.** `a_leap_of_the_clock_ages_no_file_that_seemed_to_be_from_the_future`. The seed passed with this change alone.

**Cost.** A writer that postdates a file by a little can keep its blocks for up to twice `abandon_after`.
