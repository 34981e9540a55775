# Real programs, and a model, against the mount

The first mount passed its own tests and `pjdfstest`, and lost data under Slurm, `mkstemp` and joblib. Those tests asked what its authors had thought of.
These two ask a local disk, and the rules. [testing/README.md](../testing/README.md) says how to run them.

## The corpus

Each case runs twice in a local directory and twice on a mount. The second round meets the first one's files, which is where a write-once store differs. What it prints and
what it leaves must be the same, read through a second mount, and again once the first has been killed. So no case states its expected result, and a new one is a few lines of shell.

**Root hides things.** We first ran everything as root. Now the groups that need only Debian's programs run as `nobody`, which showed at once that listing a directory takes search permission.

**CPython's tests of 26 file modules:** of those that pass locally, 3,271 pass on a mount. The other 13 make a hard link, map a file to write it, or list such a directory.
Its sparse files of several gigabytes are skipped, since holes are stored as zeros: they filled the test cluster.

## The model

A seed makes 120 random calls from up to six processes on two mounts, while nodes are killed and paused. The rules leave choices, above all when a log is saved. So the driver keeps
every state that explains what it has seen, and fails when none is left. One expected state would have needed a switch in the mount to stop its timer.

The model was written from the rules, by someone who had also read the mount. Where the rules are silent it follows the mount, so there it guards only against change.
It has one region and one user, and no outage long enough to fail a call. The fault runner and the mount's own tests have those.

| Bug planted by hand | Seeds of 48 that caught it |
|---|---|
| A killed writer's half file is saved | 34 |
| An update overwrites another machine's version | 8 |
| An unlock does not save | 7 |
| The opener's first close saves, and not its last | 7 |
| A grant does not move to the newest version | 1 |

## What they found

| | By | The program saw |
|---|---|---|
| SQLite could not create a database, since a lock changed a new file's inode number | corpus | an error |
| Threads or workers that filled one file each got a draft of their own | corpus | `ESTALE` |
| `tail -f` stopped following a short log | corpus | **nothing** |
| A killed script lost its log, if that became standard error after the first write | corpus | **nothing** |
| Removing or renaming a name dropped a writer whose file another mount had moved away | model, 2 seeds of 48 | **close returned 0** |
| A new file took the inode number of a moved lock file, and waited for that one's lock | model, 1 of 388 | a lock that never came |
| The second creator of a lock file could not close it once it was removed | model, 3 of 388 | `ESTALE` |
| One process's unlock failed another's save, which had named the mount's lease | model, 3 of 500 | `ESTALE` |

All are mended. The late standard error costs a look into `/proc` for each write of under 4 KiB to a file that is not a log. We have not measured that.

Most disagreements were the model's. Our wrong guess was that a process finds the newest draft of a name. When several will do, the rules do not say which.

Seed 407 once got `ESTALE` from an `fsync` of a moved log. It needs the timer to fall late, so we repeated it: 7 of 48 runs failed on the mount of that time, and none of 144 since.
Its draft did not know that the log had got a tail on the shard of its old directory, which `find_tail` now asks.

## A review of the model

Each disagreement that was blamed on the model had loosened it, so someone else then read it against the rules. It accepted too much:

| It allowed | Now |
|---|---|
| A call to get any draft of its name | Never an ancestor's or a stranger's in place of the caller's own unsaved bytes |
| A writer's rename to return 0 although its draft had failed | `ESTALE` |
| A file to count as a log for good, once a `flock` had ended with a close | One late save for each such lock |
| A log never to be saved | Each seed ends by waiting for its logs |
| Any number of seeds to end early, with too many states | They are counted, and over 5% fail the run |

The first hid three bugs, all where a process opens a name that its child is already writing, so that the child is kin to two drafts. Its append went to the parent's draft and was lost
at its own close. Its rename published the parent's empty file. Its unlink left the name in place. Each call returned 0. The nearest kin's draft now wins, and an unlink takes all that its caller would find.

On the mount without these fixes the stricter model failed 9 seeds of 192. Three more disagreements, one of them among those nine, were the model's. It did not know that a holder's read of a rewritten
version fails (seed 611), that a descriptor for the same file by another draft keeps a close from being the last (514), or that a reader may see a claim listed just before a log is saved over it (508).
A fourth was the mount's (228): a draft whose claim another had listed stayed at the old name when its writer renamed the file. So was a fifth (877): a rename that had waited for a log's failing save returned 0. Three seeds of about a thousand ended early.

## What still differs without an error

These follow from the rules, and a local disk would do otherwise.

- `program | sed '/error/w f' | head` leaves no `f`, because `sed` dies of `SIGPIPE` (rule 2). A filter that copies all of its stream, as `tee` does, leaves it.
- A descriptor that was opened to read a saved version does not show its own process's later writes until they are saved (rule 7). That includes one opened just after an `fsync`.
  Giving it the draft would end that, but a draft cannot be mapped, and `np.load(mmap_mode="r")` after `mkstemp` is the commoner case.
- A directory's mtime moves when a new file in it is closed, not when it is opened.
