# 3161: a `mv` in the primary publishes the start of a cut-off stream

**Found by.** The author of the fix of [2595](2595-another-machine-published-a-failed-stream.md), which leaves it.

**Shows.** `job > tmp` saves its first half, and its region is then cut off. After the job's end, `mv tmp final` in the primary replaces a good file by that half. The job itself has failed. The same happens after the job's mount is killed.

**Cause.** The primary learns that a file is only the start of a stream from a mark that the mount sends after the failure. A mount that is cut off or dead sends nothing.

**Fix.** The burden of proof is turned round, with no lease and no clock. Each save of an output sets the mark in the same step. An output is a stream that has created or emptied its file, and is no log. The mount takes the mark off once the kernel has released the output and every byte is saved.
If that write is not answered in 300 ms it gets a note in the spool, for the next mount. The writer's own mount may move the file, and every other client tries for two seconds. The new error has its own text, and is `EPERM`.

- The end of a draft is no release. SIGTERM and `umount -f` end drafts under a running job, and a first version of this fix cleared the mark then. Only the kernel's request takes an open file out of the rules, so the mark goes by those.
- Taking the mark off keeps the ctime. It comes just after the close, when `tar` may be reading the file.
- A stream that only updates a file sets no mark, or its end would clear that of an earlier, failed output.
- The marks in the spool, and the mark after a failure, were meant to go. They stay: they also cover a stream that has saved nothing, and so has left an old version under its name.

**Cost.** One more write for each redirection, and for each empty file that is created and closed, since a launcher's close looks the same. The output of a running job or of a dead machine cannot be moved from elsewhere, but can be copied. That includes a whole output whose mount dies within a round trip of its close.

**An earlier attempt.** Commit bf2432c6, "Move the start of a stream only while its mount vouches for it", turned the burden of proof round. A save that more of the stream might follow took a lease on the name, in the same step. The mount renewed it while no save had failed, and ended it at the last close. The shard moved or linked the file only within a second of a renewal. Until then the mover waited, and after 30 s of silence it got `EPERM`. That passed this bug's script, and one for a killed mount, an outage and a link.

A tester of the fix then broke it in four ways within twenty minutes.

| Find | What happened |
|---|---|
| 3500 | A launcher such as `Popen(job, stdout=open(...))` closes its own descriptor before the job writes. The mount took that for the last close, so the output had no lease, and its start was published as before |
| 3501 | A mount ended while the job ran. The next mount saved what was in the spool, which ended the lease, and the start was published as before |
| [3502](3502-a-move-of-a-silent-output-stalled-a-healthy-mount.md) | A move that waited for a silent mount held the kernel's locks for 27 s, and stalled unrelated calls on a healthy mount |
| [3503](3503-a-whole-output-could-never-be-moved.md) | A whole output was closed in a cut, and its mount was unmounted. The lease never ended, so the file could never be moved |
| 3504 | A mover's wait for the lease ended with `EROFS`, not `EAGAIN`. By reading it went with the lease, and was not rerun |
| 3505 | After `> app.log`, a restart of the mount and `>> app.log`, rotation got `EPERM`. By reading it went with the lease, and was not rerun |

The commit "Try to close the holes in the lease of an unended stream" answers all four, and was never run. We dropped it with the rest, because of a cost that no such repair removes.

**Why that was given up.** The primary sees the same thing in two cases: a saved start, and then silence. In one the job has printed more, which is lost, and M24 demands that the `mv` fails. In the other the job has printed nothing more, or its machine has died, and its output must stay a file that can be moved, as what a killed job leaves on a local disk is. Whatever the primary answers is wrong in one of them. With 40,000 machines one dies every day, so the lease made outputs unmovable daily, to prevent a harm that needs a cut, a `mv` on another machine, and a caller who ignores the job's failure. And the file that such a `mv` replaces can be restored.

That choice is now reversed: where two histories look the same, the move is refused.

**Test.** The two scripts of 3161, and `namespace/tests/tree/streams.rs`.
