# 846: an unlock by a child did not save the holder's files

**Showed.** A process took a `flock` on a lock file and counted in a file that it kept open. A child unlocked, as `flock -u 9` does. The next holder read the old count, and 10 of 48 closes gave `ESTALE`.

**Cause.** An unlock saved only the changes of the process that made the call.

**Fix.** It also saves those of the process that took the lock. If that has ended, as after `flock 9`, it saves those of the one that opened the lock file.

**Test.** `an_unlock_by_a_child_saves_what_the_holder_has_written`, and the model.

**Cost.** None.

**Limits.** A file that a living child of the holder still has open is saved by that child's close, as the documents say. To save it sooner would show half the output of each job that was started under a lock.

**A hole.** An open file description's `fcntl` lock outlives the process that took it. Its close by another process saved nothing first. It now does, as for `flock`.
Test: `the_close_of_a_lock_that_has_outlived_its_taker_saves_first`.

**Another.** So does such a lock whose taker lives, but has closed its own descriptor: the next holder read old bytes. The taker's close now marks the lock as the open file's.
Test: `the_close_of_a_lock_that_its_living_taker_has_handed_on_saves_first`.
