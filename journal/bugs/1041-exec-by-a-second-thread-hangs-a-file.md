# 1041: an `exec` by a writer's second thread could hang its file for good

**Showed.** As [1038](1038-exec-hangs-a-file.md), at the third try, if the thread that calls `exec` is not the process's first.

**Cause.** Such an `exec` ends the first thread and takes over its id. The mount saw that thread end, and read `stat` to learn how, which by then waited for the `exec`.

**Fix.** That read is given up if the process is in `exec`, as in 1038.

**Test.** `1041-exec-by-a-second-thread-hangs-the-file.py`.

**Cost.** The start of a thread for a look at an ending first thread that has siblings.
