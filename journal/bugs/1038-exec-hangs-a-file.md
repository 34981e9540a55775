# 1038: on some kernels, a writer's `exec` could hang its file for good

**Showed.** On Linux 6.18.44, at the first try, where the writer's children read the file meanwhile. We found it by reading, after [1037](1037-exec-saves-an-empty-file.md).

**Cause.** The mount looked at the writer's standard error with the draft in hand, and waited for the lock that `exec` held. That `exec` waited for the answer to its close, which needed the draft.
Seeing first that the process was not in `exec` left a race.

**Fix.** A look at a process that is not itself waiting for the answer runs on another thread, and is given up if it is slow and the process is then in `exec`.
The look at a stalled reader holds no lock, so it only checks for `exec` first.

**Test.** `1038-exec-beside-a-look-hangs-the-file.py`. Without the fix it fails only on such a kernel.

**Cost.** The start of a thread for each such look. A save makes a few.
