# Auditing creates from afar, caches and changes of the primary

## The check of D2 that failed in five seeds

The round `occupied` wanted `ENOTEMPTY` from the moment that a new file's `open` had returned. Outside the primary that open no longer waits, so the directory is kept only once its check arrives.

| Seed | The primary | The close | Judgement |
|---|---|---|---|
| 580000 | replaced the directory | saved the file in the new one | right |
| 580005, 580007 | removed it | `ENOENT` | right |
| 580008 | replaced it, and was then cut off | `ETIMEDOUT` | right |
| 580002 | replaced it | `ENOENT` | **wrong**, since the path always led somewhere (1591) |

In each, the eviction was sent within 25 ms of the open, which is less than half a round trip.

**The replacement.** `ENOTEMPTY` is still owed at once in the primary, and now from afar with `O_EXCL` too. Otherwise it is owed 3 s after two later writes to that directory have been answered.
Before that the model decides: the file is saved where its path leads, and `ESTALE` is a violation. To excuse every round that meets a fault would have been simpler, but faults cover nearly all of a run.
The old records still show 1591 and the wrong `restore --at` (1590). No round had ever caught 1404, so `outrun` is new, and found it five times in its first minute.

`outrun` first counted a private file's `ESTALE` too. M17 allows that, so it is now accepted if the bytes are kept as an unfinished version, and is listed as K30.

## What found something

**The same command in two places.** 17 changes in the primary were each followed at once by 16 commands, on a mount in the primary and on one afar, and the trees compared. That found nine kinds of difference in two minutes:
see [1404](bugs/1404-truncation-from-afar-keeps-a-line.md). The same way, a mounted snapshot listed a directory of mode 744 that the live tree does not. Both are mended.

**An overloaded machine.** At a load average over 400, an open's check took longer than the 10 s for which a redirection waited, and 1404 came back. A cut of 4 s did the same: `echo new > f` exited with 0 and saved nothing.
It now fails with `EROFS`.

**A promotion with a lost append.** Once the retention period has passed, `lost-files` gives no last readable version for a log whose last append is lost. `cat` still prints its good beginning.

## What found nothing

| Tried | How |
|---|---|
| Patches | 42 random histories of up to eight opens, on four mounts with a retention of 3 s, against bytes in memory. 17 were of the design with slices |
| Files larger than the spool | 70 MiB through 16: killed writers, SIGTERM, a cut, a patched header, a zip file, a spool that another user has filled |
| Snapshots | 115 paths as four users and a credential, against the live tree |
| The disk cache | Another user's directory, file and link in its place; sizes that make no sense |
| `mount --cache` | 12 changes by another mount, each before 19 writes. Only what rests on an old listing differed |
| Tickets and datagrams | Read only. Replays, key lifetime, forged refusals, each user's budget and news of leaps are all dealt with |
| The port's fuzzer | Two minutes on two cores of a busy machine, at `a1d841e4`: 3,158 inputs. Each starts a cluster, so that is a thin test |

## Moving the primary under a judge that knows which it is

Many rounds take what a mount in the east reads for the truth. So the moves come after the faults, beside only those rounds that leave all judging to the record, and each call is judged by the primary of its time.
A promotion loses writes by design, which no round's model allows. It has a small cluster of its own, with writers whose steps are numbered, so that a consistent cut is simply a beginning of each.

## Three full seeds on 24c9b42b

They ran beside the whole test suite, at a load of 300 to 590, and recorded 282,908 calls. No data was lost, no byte was wrong, and every change of the primary held.

| Seed | Result |
|---|---|
| 590005 | Passed |
| 590006 | E3: on a mount with `--cache`, a rename that lost a race got `EISDIR` where `ENOENT` was due. Nothing was changed |
| 590008 | L2: a shared `flock` was granted beside an exclusive one, with no cut on. A cut of 42 s had healed 12 s before, and the west again took the primary for unreachable for 5 s or more. Two of five records have such late refusals, and none of the five before. The cause is unknown |

Two more were stopped when memory ran short. The half of 590009 had an `open("w")` from afar that got `ESTALE` at its close.
