# 4003: an untraced caller's `writev` was torn

**How it showed.** On a mount that may not trace its callers, as a user's under Yama, a log's periodic save came between two pieces of one `writev`. [1926](1926-writev-was-torn.md) had left that.

**Cause.** The kernel sends 256 buffers at a time, and only the caller's registers show that more will come.

**Fix.** Any unseen append of 256 bytes or more now holds saves back until its call has returned. The count `syscw` in `/proc/PID/task/PID/io` shows that exactly, and Yama does not hide it.
If that is hidden too, a save waits for a shorter piece or a pause of 100 ms, for two seconds at most.

**Options that lost.** `wchan` shows nothing of a thread that is running between two pieces. The thread's user time is scaled, and so rises within a call too.

**Cost, and what is left.** Such an append reads one more file in `/proc`, and two if it follows another. [4160](4160-a-hidden-callers-writev-can-be-torn.md) remains.

**Test.** `4003-untraced-mount-tears-a-writev.py`.
