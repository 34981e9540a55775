# 1091: a writer that closes its whole `io_uring` and is killed at once leaves no file (open)

**Fixed**: a direct descriptor is now saved whenever it ends. Its script is unchanged. See [private files and streams](../private-files-and-streams.md). The rest of this page is about the old rule.

**Shows.** `1091-io-uring-file-is-lost-to-a-kill-just-after-its-rings-close.py`. The writer leaves a direct descriptor in the table, and closes the ring. The name keeps its last version, and the spool keeps the bytes for an hour.

**Had a close succeeded?** That of the ring had, and none of the file. The kernel only begins to end a ring at that close, and closes its files later. So by rule 2 this is a writer that was killed with its file open, and P1 holds.
Its author may still expect the file, since a writer that lives a little longer gets it.

**Tried.** Before [1090](1090-closed-direct-descriptor-was-given-up.md) the writer had to outlive the kernel's `RELEASE` and the mount's handling of it. Now the mount looks every 10 ms whether the process still has its ring, and saves once it has not.
That leaves the time until the next look.

Then we ran both histories, a close and a kill and a kill alone, under an observer that had a copy of the ring:

- The copy's `fdinfo` was the same after both. Neither gave an event by `inotify` or `epoll`, since only a file's last close does. Without the copy the last close would show, but a death makes that too, and 1090 would be back.
- `PTRACE_SEIZE` with `PTRACE_O_TRACEEXIT` did tell them apart: the dying process stops while it still has its descriptors. We did not put it in the mount. Each signal to the writer, and its death, would wait for the mount,
  so a stalled mount would keep a killed writer from ending. And no debugger could attach to a writer.

**Why no fix.** A death closes the ring's descriptor in the same way, and neither close reaches the mount or leaves a mark in the ring. Once the process is dead, nothing tells which came first.
So the mount must look in between, which only holding the process can ensure. Saving in both cases would save every killed writer's half file.
