# The audit without its excuses

## The problem

After failing runs, sixteen checks had been loosened, and real bugs then passed. The review of f470ff93 listed them.

## What was made strict

| Check | Now |
|---|---|
| `outrun` and `occupied` | No `ESTALE`, and no grace |
| Mappings | No `EIO`. Strangers may overlap only on two mounts, in an outage |
| Quotas | Writes in a fault count |
| `restore DIR` | Nothing may be left out |
| SQLite | An error needs an outage of the caller's region. Calls on a killed mount are not judged |
| A move of the primary | It has one instant, and the judge searches for it |
| Undecided rounds | The run exits with 3. The search has ten times the budget. `--ignore` is gone |
| Killed databases | Their earlier load is back |
| Read-ahead | A script counts the bytes that storage nodes read. Four of its five patterns can fail CI, as [3182](bugs/3182-no-test-bound-the-bytes-fetched.md). The fifth shows 1940 |
| A power cut during a paced rebuild | It has a test again. Our first try cut the power first, and banned all unpaced reads. That failed, and by reading rightly so: a volume with no redundancy to spare does not wait for users |
| Unseen calls | Only a local disk's outcome: [1921](bugs/1921-unseen-write-was-told-no.md) |
| The race of links | It has writers from afar under cuts. One whose write is in doubt asks the cluster what became of that request |
| `a_region_reads_after_a_cut…` | The racing write may fail only once the fault has begun. If it was confirmed, it is there in the cut, and if refused, never |
| `TrustMarkUnasked` | The 100 seeds that restore whole machines must catch it, and do, since the bug is planted wholly |
| The scripts of the limits | They assert the promise, and are expected to fail. What does hold in them exits with 3 if it breaks, which fails CI. One had been missed, and still demanded the breach: [952](bugs/952-write-in-a-cut-is-told-no.md) is open again |
| The fault runner's `EIO` after a long cut | It breaks H4, and the run exits with 1. That is [3180](bugs/3180-a-read-beyond-the-grace-gets-eio.md), which is open, so CI's trial of accidents expects it |
| The mount's model | See [below](#the-mounts-two-models) |

An *outage* is a cut, a stopped mount, or a fault in which another call of that region failed. A second reader noted that one false error can thus excuse another.

A second reader then compared each row but the audit's with the tests, and found only 952 amiss.

## The mount's two models

`turns.py` mixes links, mappings, streams, locks and renames from a mount in each of two regions. Its writers lock, so nearly every call has one right result. But the west caught up before every step, no stranger touched a file that was being written, and any link excused a refused lock.
Twelve more seeds now let the west lag, take `fcntl` locks too, have strangers move and link files in the middle of a turn, and demand that a reader sees an append within a second. That last check at once caught [a failed fix](bugs/2313-callers-hang-after-a-mount-is-killed-with-its-child.md).

`model.py` has writers that do not lock, in one region, so it has more choices. Three were narrowed, and nothing then failed:

- A read-only descriptor could be refused a lock if any other open had *ever* had its version, on any mount. Now one must have it still, on the same mount.
- The same goes for `turns.py`, where a link now excuses a refusal only if a name has been removed since the open.
- Since 1c5327d2, nothing forbade a rename to succeed when another had moved its source onto its target. Now it must fail.

These choices stay:

| Choice | What allows it |
|---|---|
| When a stream is saved, and whether a read of a log saves it first | M3. In the end it must be saved |
| When a file is saved, or its lock given up, after a last close | M1 and L5: the kernel tells of that close only after it has returned. A lock that waits must then be granted |
| How many of others' appends a reader or an idle log has taken in: at a read, and since 1c5327d2 and db5f37d9 before a change, an open or a grant | M7 and M23 allow any moment within a second. The older model forbade what they demand |
| How many of them a relative's reader had when a grant left it behind | M7 and M23 |
| Whether a relative's open that has a lock of its own goes along at a grant | L3 moves a holder, and M7 keeps a reader. The model does not know whether its `fcntl` lock is still held |
| Whether a grant moves an ancestor's reader that the holder has inherited, or a relative's opens that have not read, if it shares one with the holder, descends from it or has died | L3 for `flock 9` and `flock FILE command`. Any other keeps its version (M7) |
| Whether a new, empty file that has become another's counts as rewritten | M5. Two empty versions count as one |
| Which error that rename gets | E3. `ESTALE`, `ENOENT` and, without leave to replace, `EEXIST` are each true for a process that sees both names (M8) |
| Which of its family's drafts an open joins, and in which order a rename saves them | M8 and M1 name no order. Its own unsaved bytes always come first |
| Whether a stream that became standard error after its first write is a log | M5 allows its `ESTALE`, and M3 its save |
| Whether a rename is refused while the mount does not know what a failed save has left | M13 and M24 |
| A refused lock for a descriptor that cannot follow; and which of the process's other descriptors moved before that | L3 |
| `EAGAIN` or `EDEADLK` for an exclusive lock after a writer without a lock has changed what the caller read | L3: an update under a lock is never lost |

## The simulator's driver

It again calls the command's `restore`, in all scenarios and in each seed that neither removes nor moves a directory. Elsewhere that may take several steps, which no one call of a history can stand for. Seed 277 then found [3185](bugs/3185-a-racing-restore-said-exists.md).

It had also taken "busy" for a refusal with no load. We first forbade that outright, and 16 of 1,000 seeds failed. Each had a fault that makes answers late, such as lag or a cut that heals, and a client cannot tell that from another's flood. Such a write has changed nothing, as E2 demands.
So "busy" now fails a run unless something has delayed an answer before: deaths and a cut that lasts do not excuse it. In the fault runner it breaks P5 in a cut, and fails the trial of a backlog.

## The runs

Each ran beside compilers or other tests, at a load average of 60 to 300 on 32 cores, with its data on tmpfs.

| Seed | Code | Calls; faults | Broken |
|---|---|---|---|
| 630000 | f470ff93 | 115,228; 18 | 1909 four times, 1910 twice, 1914 four times, 1809 twenty times. And **two confirmed appends were lost** beside a link, with no `fsync`, which we take for 1901 |
| 630001 | cfca9c3e, a debug build | 104,547; 17 | The rest of 1809, now 2597, 32 times. Two strangers on one mount mapped a file in an outage: 2593 |
| 630002 | all fixes but that of 2661, a debug build | 80,660; 20 | 2593 once. And SQLite said "malformed" once, on a mount that had been paused for about 46 s while another committed: 2598. The database was whole afterwards, with every commit |
| 640000 | f07cf1b2 | 98,473; 18 | 2597 four times, 2593 once |
| 640001 | f07cf1b2 | 105,296; 17 | 2597 twelve times |
| 640002 | a merge that had the primary's lease and most fixes up to 2906, a debug build | 84,375; 20 | Nothing. It has boto3's retries through paused gateways too. No round met 2851, which is open |
| 650003 | 13ad9f7c | 86,638; 18 | Nothing |
| 650004 | 13ad9f7c | 123,845; 24 | 2851 once |
| 650000 | 13ad9f7c | 116,020; 19 | 2851 once |
| 650001 | 09d71d88 with the fixes of 3005 to 3009, and the Python package of 13ad9f7c | 137,817; 20 | 2851 three times. And an abort and a completion of one upload both succeeded: 3280 |
| 660000 | 7429db73 | 104,103; 19 | 2851 twice |
| 660001 | 7429db73 | 121,375; 18 | 2851 once |
| 660002 to 660006 | f8b8efcf | | No verdict. We ran all five at once, their data filled the machine's memory, and we killed them |
| 660008 | f8b8efcf | 86,549; 20 | Nothing |
| 660007 | f8b8efcf | 99,475; 18 | Three alarms, which follow |

**The alarms of 660007.**

- Retried S3 calls fitted no order. The judge did not know that a retried put writes nothing once its first try has saved (3341). It does now, and the same 31 attempts fit. The author of the fix of 3521 changed the judge, and another read the change.
- The cut-off west said `ENOENT` for a snapshot, though it had seen a move that came after the snapshot's instant. A snapshot is begun in one step and published in a later one, and the cut fell while `create` ran. The judge takes both for one step. By reading, that breaks no promise, but the judge is unchanged, and we did not stage the case.
- One mount of six did not go back to datagrams within its time. The load average was over 100, and a `du` of ours had walked the run's mounts until about then. We did not prove that to be the cause, nor rule out the round trip that 3143 adds.

No audit has run on the final code, which adds the fixes of 3521 to 3523 and 3580, and undoes the attempt at 3108.
