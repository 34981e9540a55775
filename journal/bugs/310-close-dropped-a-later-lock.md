# 310: a close dropped a lock that another thread took after it had begun

**Showed.** Threads that each open, use and close an SQLite connection lost commits.

**Cause.** By reading: a flush waited for its draft, and then gave up all of its process's `fcntl` locks, those granted meanwhile too.

**Fix.** A flush gives up only what was granted before it came. It also spares a lock that another thread took through another descriptor,
since SQLite decides to close some time before it does. Such a lock still ends with its own descriptor.

**Test.** The script, which is a race, and `a_close_spares_a_lock_that_another_thread_has_just_taken`.

**Cost.** Such a lock is kept where Linux would drop it.

**Failed attempt.** At first only a lock that was under a second old was spared. A thread that stalled for longer still ended it.

**The run on a local disk.** The script first ran its programs on a local disk, and once gave up because commits were lost there. Linux does end such a lock, so SQLite 3.40.1 has this race on any disk: with each `close` held up
for 3 ms, 65 of 5,021 commits were lost on tmpfs, and none of 5,821 without. That run tested nothing of ours, and is gone. The run on the mounts is as it was.
