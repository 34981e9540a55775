# 1090: a direct descriptor of an `io_uring` was closed with success, and its file was lost to a kill

The mechanism of this fix has gone. [Private files and streams](../private-files-and-streams.md) has the rule that holds now, and what became of the tests.

**Showed.** A program wrote, waited for the write, closed, got 0 and was killed. With `IORING_SETUP_DEFER_TASKRUN`, 8 of 300 such files were given up. On any ring nearly all were,
if a request was still under way at the close: `1090-io-uring-close-is-lost-to-a-request-that-outlives-it.py`. It came with the fix of [703](703-killed-io-uring-writer.md).

**Cause.** That fix took a `RELEASE` from one of the kernel's threads as proof that nobody had closed the file. But a close only empties a slot of the ring's table. The file goes with the last request that refers to it,
and after a death the kernel's threads free those. So who sends the release proves nothing, whether the kernel names that thread or fanotify does.

**Fix.** The mount reads the table (`procfs/rings.rs`). It copies the ring by `pidfd_getfd` while an open or a first write is waiting, and notes the file's slot from `fdinfo`. It gives the file up only if a signal
has ended the process and that slot still has the file. A table shows only paths, so it is read at each open through the ring too, which may refill a slot. Any doubt saves. The use of fanotify is gone.

**Test.** The script, which also has the old version in the table, and opens the file again in the same slot. Those of 703, 1036, 1060 and 1061 hold the other side.
By hand, on a loaded machine: none of 900 closed files was lost, and none of 1,520 unclosed ones was saved, with deferred task work and `SQPOLL` too.

**Cost.**

- A ring with a table of files outlives its program's close of it, or its death, until the mount has seen that: within 10 ms, unless the mount is stopped or starved. Its requests go on meanwhile, as they do if a forked child has the ring.
  This holds only while a file that it opened or wrote on the mount is open and unflushed. 703 had turned the design down for this. The only other way to keep a closed file is to save at every death.
- One thread and a descriptor for each such process, and a descriptor for each ring. Two reads of `fdinfo` for each file, which wait up to 2 s for a ring that is locked.
- The mount must be allowed to trace the writer, on every kernel: [1092](1092-rings-that-the-mount-cannot-follow.md).
- It rests on the `UserFiles` lines of `fdinfo`, which we have run only on Linux 6.18. Where they differ, a death saves.
