# Saves that outlive their descriptors

**Verdict.** Dropped. The same fault was mended otherwise on the main line.

What follows describes commit `c15dc10`, not today's code.

A draft used to end with its last descriptor. An audit showed two ways in which that lost data without an error. Now a draft also lives while a save of it is
pending, which is `draft/closing.rs`.

## Two drafts of one file

A process that opens a file again after another machine has rewritten it gets a second draft. `/proc` shows one inode number for both, so the second's last close
was not taken for the last, and the first's saved only its own. The model found it (seed 514), and was taught to accept it. That was our mistake.

| Option | Against it |
|---|---|
| Tell descriptors apart, by `name_to_handle_at` on `/proc/PID/fd/N` | As far as we know, newer kernels take a lock for that link which `exec` holds while it closes descriptors. We did not try it. |
| When in doubt, save | A redirection could show an empty file, and leave it if its program is killed. |
| Move the first draft to the new version, and share it | A write that was based on the old version would no longer get `ESTALE`. A moved or failed draft still makes two. |
| Leave it to the release | A child can put that off, and nobody hears of a failure. |
| **Repeat a close that was put off, at each later close of that file by the same process** | A table of such drafts, which a close looks through. |

The model now demands the save by the process's last close of the file. It fails on the old mount at seed 514.

## A log whose writer ends in a cut

Its last lines stayed in the spool. The plain cure is to go on trying whatever the close said. But `EROFS` promises that nothing was applied (P5), and a program that
then appended again [once had its line twice](../long-faults.md). So a close either refuses for good, or says `ETIMEDOUT` and goes on.

| The close | Gives | Why |
|---|---|---|
| under the file's lock | its error | The lines would arrive under the next holder's lock. |
| the last one, by a living process, within 2 s of the open | `EROFS` | The caller still has its line, and may repeat it. |
| any other: an exit, a kill, a log that has been open for long or that has other writers | `ETIMEDOUT` | Nobody hears, or nobody has the lines. |

The 2 s are a guess. Without them Python's `logging`, which closes its files at exit and ignores the result, would lose its last lines. A shell's `echo >> log` still does:
the mount cannot tell it from a caller that checks.

A late save of `> log 2>&1` must not replace what a later run has saved, so it follows the version that it knew, or fails. Of two such runs in one cut only one is saved.

## Standard error, after the last write

The kernel tells a mount nothing of a `dup2`, and a killed process has given up its table of descriptors before its first flush. Counting its flushes shows that there is a new
descriptor, but not which, and guessing would save half files. So the mount must have looked before the kill. It now looks every 50 ms, where it was 2 s, and at each kill it looks at the
writers that are left. **That narrows the gap and does not close it.** Only tracing the process would.

`tee` that dies of `SIGPIPE` leaves no file. That is rule 2, and we left it: `tee -a` makes a log, and `tee -p` does not die.
