# Which close is the last

**This no longer holds**, but for what the kernel tells: see [file-versions-on-a-mount](file-versions-on-a-mount.md).

A file must be saved by the time its writer's close returns, and not before. FUSE sends a *flush* for every descriptor that
is closed, and one *release* when the kernel lets go of the file. The release is not waited for, and its error goes nowhere.

## What the kernel tells

A throwaway FUSE server in Python printed what `/proc` showed of the sender of each flush, on Linux 7.3. "Left" is the
descriptors for the file that the sender still had.

| Writer | Flushes, in order |
|---|---|
| bash, `echo a > f` | the shell, 1 left, before any write; the shell, none left |
| dash, `/bin/echo a > f` | the shell, 1 left; the child, none left; the shell, none left |
| the same, with the child killed | the shell; the child, with `FDSize` 0 and exit code 9; the shell, none left |
| `Popen(stdout=f)`, parent closes first | the child, 1 left; the parent, none left; the child, none left |
| `exec` with a close-on-exec descriptor | the process, none left |
| `_exit(3)` among eight threads | one thread, `FDSize` 0, exit code 768, **with `PF_SIGNALED` set** |
| `abort()` among threads | one thread, `FDSize` 0, exit code 6, the same flags |

So a descriptor has left its table when its flush arrives. And the flag that says "killed by a signal" is no use, because a
normal exit kills the other threads. The exit code tells the two apart.

## Options

| Save at | Fails on |
|---|---|
| the first flush (TernFS, we were told) | row 1: the file is saved empty |
| a flush by the opener or writer (Mountpoint for S3, we were told) | rows 1 and 4 |
| the release | close returns before the save, cannot fail, and a killed writer looks like any other |
| every flush, replacing the last version | shows partial files, and destroys the earlier file of a writer that is then killed |
| **the flush after which `/proc` shows no descriptor** | what `/proc` does not show; see `docs/using/semantics.md` |

We built the last, with the release as the fallback whenever there is doubt.

**Whom to look at.** Only the writers, and processes born since the open, can hold the file, short of passing it over a socket. Ids
are handed out in a circle, so the newest id at the open and now bound the second group. If the machine has forked so often that
the circle may have closed, all processes are looked at. The cost is then that of reading every descriptor on the machine;
otherwise it is mostly that of the closer's own descriptors, one small read each.

**What not to read.** As we remember the source, some kernels close descriptors in `exec` while holding a lock that
`/proc/PID/stat` and `maps` take. Reading those during that flush would deadlock. We expected to see it, and on this kernel did not.
We avoid them all the same: `status` and `fdinfo` take no such lock, and `stat` is read only of a process that is exiting.
Without `maps` a writable mapping cannot be seen, so drafts cannot have one.

## A wrong guess: two looks are enough

Processes run on while we look. A descriptor can move to where we have already been, but the close that completes the move then
waits for its own flush, which waits for us. So we first looked at everyone twice. A test in which two processes pass the
descriptor down 20 generations, by `dup2` and `fork`, was run eight at a time on an overloaded machine. **One file of 2,890 was saved
early.** Our explanation: one process slips past the first look by forking, and its child past the second by `dup2`. Now each
process is looked at twice, and the children that it had meanwhile are a further round. After that change none of 5,376 was saved
early. That is thin evidence for so rare a fault; the argument in `close/mod.rs` is what we rely on.

The same test first failed for a reason of its own. It waited for the end of a pipe, which an exiting process closed *before* the
file. It now gives the pipe the higher descriptor.

## Judgement calls

* **Any killed writer drops the file**, though others go on. The alternative is a file with a piece missing in the middle.
  The price is that a script's log is lost if one command that printed to it is killed.
* **A killed bystander does not**, or ending a pool of forked workers would lose a file whose close had returned 0.
* **A writer's close waits half a second for children whose descriptors are close-on-exec.** Otherwise a close in one thread returns
  unsaved whenever another thread is between `fork` and `exec`. Saving at once instead would cut off a forked child that means to write.
* **After that wait, the close saves, unless the file has been handed on.** [See below](#children-that-hold-the-file).
* **A writer outside the mount's pid namespace is refused.** The kernel gives its id as 0, so its death looks like a close. At first we
  saved such files at the release, half-written ones too. An error at the first open is found on the day that the mount is set up.
* **Two opens with `O_TRUNC` share a draft only if the first is the caller's standard output or error, and empty.** With a draft each,
  `> f 2> f` saved the silent stream over the other. Sharing within any process or thread would mix the files of a server's tasks.

## Children that hold the file

P1 says that a file is saved once close succeeds. At first a close returned 0 and left the save to whichever child still held the file. With a
`multiprocessing.Pool` made inside `with open(...)`, the file was then missing on other mounts for as long as the pool lived.

**No design saves at every close and never shows half a file.** Up to `cat`'s close, `cat a > f` and `{ cat a; cat b; } > f` send the mount the same
requests from processes that look the same. That close can only:

| | But then |
|---|---|
| save, and be replaced by the next | readers see `a` alone as `f`, and if `cat b` is killed the earlier `f` is gone |
| save where nobody sees it, to be shown if the mount dies | the same half file appears after the crash; if it is never shown, it was not saved |
| wait for the other holders | the shell waits for `cat`, so both wait for ever |
| fail | `cat` reports it, and every redirection fails |
| return 0, and leave the file open | P1 speaks of the file's close, not of each descriptor's |

So the question is only who else is a *writer*. A child that will write later and one that never will look alike too, and one of them must lose. We chose
the one that is told: its write gets `EPERM`. That is fair only if the usual ways of handing a file on are recognised, and `close/sharing.rs` lists their signs.

The first rule was that the closer is the only author, and all descriptors left are close-on-exec. Tests showed it wrong in both directions:

* C's `fopen` does not set close-on-exec, so `fclose` beside an idle child saved nothing. Now a child's hold is an accident if it is *no firmer
  than the writer's own*, which is read at its first write. `pass_fds` and `stdout=` make it firmer, so they still work.
* A shell keeps its output as a close-on-exec copy while an inner redirection runs. So `{ echo 1; { { sleep 2; } > /dev/null; echo 2; } & } > f` **was saved
  with its first line only**. Now a file that its opener has had as a standard stream is never saved before its last close.
* The only author need not be the opener. Of two workers that had both been given an empty file, the first to write and close **had its part saved alone**.

The price is one more look into `/proc` for each file, and that a C program which writes a header, forks, and closes over half a second before its child's
first write now has the header saved alone. What remains: an *empty* file that idle children hold waits for them, since that is just how a file is opened for a child.
