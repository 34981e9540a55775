# Audits and long runs up to `06cc586`

These were in the manual. Each section says what was true at its commit. [audit-of-the-new-rules.md](audit-of-the-new-rules.md) goes on from here.

## The audit of `018ff9fe`

[The audit](../tests/audit/README.md) ran on a debug build of `018ff9fe`, after the last fix, with the Python package. Five seeds ran once each, side by side, and to their end. The self-test caught all 160 planted violations.
**It showed only three open bugs, 339, 850 and 921**, whose tags were ignored. No saved file was lost, no read gave wrong bytes, and no round was left undecided.

| Seed | Shape | Calls | Faults | Finale | Exit code |
|---|---|---|---|---|---|
| 560020 | plain | 37,515 | 14 | `all-clocks-wrong` | 0 |
| 560021 | two sets, small logs | 33,050 | 11 | `lost-spans` | 0 |
| 560022 | short retention | 36,104 | 14 | `lost-replacement` | 3, see below |
| 560023 | two sets, short retention, small logs | 45,265 | 13 | `retired-region` | 0 |
| 560024 | five voters | 32,971 | 12 | `diverged-region` | 0 |

That is 184,905 calls under 64 faults, and the benchmark checked 1,498,172 more. The faults were of every kind, but for the two that the documents say cannot be survived.
**All disks were on tmpfs**, which makes fsync free, so the races that a slow disk widens were narrow. CI ran beside it, and the load on the machine's 32 cores reached about 400.

**The judge crashed on the record of 560022.** An update's read gave `EIO`, and the judge looked for a time, `read_until`, that updates do not record. That is 921: the mount was stopped within 0.1 s of the open and for 45 s, with a retention of 6 s, and the file was replaced meanwhile.
The seed was not run again. Its record was judged again with the call's end for that time, as the judge now does, and showed only ignored tags.

| Ignored tag | Bug | Violations |
|---|---|---|
| `truncation-keeps-later-appends` | 850 | 242 |
| `estale-from-replace-beside-an-update` | 850 | 8 |
| `two-holders-directory` | 339 | 18 |
| `eio-after-retention-of-a-stopped-mount` | 921 | 1 |
| `estale-from-replace-beside-another-save` | 850 | none |
| `unseen-write-answered-from-its-past` | 952 | none in 194 rounds |

Seeds 560000 to 560004, on `766fa837` and tmpfs, made 276,731 calls under 63 faults, showed only 339 and 850, and all exited with 0. But one `put` hung in `garble-calls` and was ended by hand: [1160](bugs/1160-a-garbled-length-passed-for-a-slow-transfer.md). Runs of that fault also found [1161](bugs/1161-a-garbled-file-was-confirmed.md).
The audit was then extended. Seed 560005, on a real disk, made 70,540 calls under 15 faults and showed [1110](bugs/1110-truncated-log-too-long.md), [1120](bugs/1120-ftruncate-of-a-log-fails-another-appender.md) and [1077](bugs/1077-cp-file-goes-by-the-past.md), and a new fault found [1121](bugs/1121-sqlite-query-beside-a-transaction-in-a-cut.md). All six have since been fixed, but for the part of 1121 that is open as 1220.
Before that, seeds 550000 to 550019 found 1031, 1032 and 1076, since fixed. The first five, at a load near 1,000, were incomplete, and raised four alarms that we put down to the load without proof: `call-hangs`, `not-healthy`, `occupied-create` and `writes-fail-without-a-clients-route`.

The ids are those of [the frozen list](../tests/PROMISES.md), and the bugs are the README's [known issues](../README.md#known-issues). The five seeds together checked every promise, many of them
[only in part](../tests/audit/README.md). **These are broken**, most of them in cases that the audit does not make:

| Promise | By | When |
|---|---|---|
| P5a, P6b | 822 | a region that was away beyond its grace is cut off again |
| P6b, P6a | 824 | a node has no room to catch up |
| M5 | 850 | a truncating save meets an update or an append |
| H1 | 923 | a directory was removed by another program than `rm` |
| X7, X9 | 614, 894 | a region is cut off when a credential is revoked, and inotify |

P8 is broken with each of P1 to P7. All others held, as far as the audit checks them, within [the limits](../docs/limits.md).

## The audits before `d27304e`

The states in this section are those of that commit. [journal/bugs](bugs) has what became of each finding.

An independent audit drove real processes through the command line and four mounts in three regions, and read no code until it had a finding. It recorded publishes,
rewrites, appends, locks, `O_EXCL` and moves, with one writer in ten killed, and checked the record against each promise. Its checker caught all 16 kinds of violation that were planted in a record.
The faults were kills, pauses, cuts, reboots, old and empty metadata disks, a voter dead for a minute, storage disks that vanish and return, killed and paused mounts, and jumps of wall clocks.
Directed accidents ran beside that. The machine was overloaded, so nothing here measures time, and its disks were tmpfs, so no unsynced write was dropped.

| Commit | Recorded under load | Directed accidents | Findings |
|---|---|---|---|
| `de37241` | 94,074 calls, 73 faults | 18 runs, 102 faults | 1 to 8 |
| `0aa8a1f` | 56,286 calls, 45 faults | 18 runs, 90 faults | 9, and those that were open |
| `d88b435` | 46,723 calls, 55 faults | 18 runs, 90 faults | 10, and those that were open |
| `3fd580d`, a short repeat | 11,380 calls, 19 faults | 6 runs, 11 faults | nothing new |
| `54c27ad`, by a second auditor | 89,120 calls, 22 faults | 3 runs, 25 faults | 11 and 12 |
| `b551127`, the last change to the code | 25,080 calls, 14 faults | 2 runs, 17 faults | nothing new |

Under the faults that P1 covers, no saved file was lost and no read gave wrong bytes. **The audit is not clean, though.**

| | Finding | State at `d27304e` |
|---|---|---|
| 1 | Renaming an open file returned 0 although its save had failed, and moved a version without the writer's bytes. | mended |
| 2 | An open to append gave `ESTALE` after its mount was paused. | mended |
| 3 | An append that was lost with its region's storage left the file unreadable, and `restore --at` could not undo it. | mended within `retention`, and then still open beyond it |
| 4 | After *all* storage disks of the only region were rolled back to a backup, `status` said OK while newer files could not be read. | [mended](returning-disks.md), but for a copy that lacks only the last second |
| 5 | An exclusive lock on a directory is granted on two mounts at once. `put --replace` makes a new file, which the old one's lock does not cover. | open then |
| 6 | On a region's return, with a short retention, a name that was never removed gave `ENOENT`, since the version found had just been purged. | mended |
| 7 | Storage disks that were all moved to other nodes stayed out of service until they were moved back. Nothing was lost. | mended |
| 8 | A version was purged while what had been appended to its replacement was in one region only, so losing that region lost both. | mended |
| 9 | An overloaded leader had not suspended a voter that was dead for 63 s, so the next reboot stopped the primary. | mended |
| 10 | With a retention of 6 s, one `ls -R` outside the primary said "before the retention period" and exited with 1, where 75 is due. | mended, but for `stat` and a mount's listing that is held open |
| 11 | A process has two drafts of one file, since another mount rewrote it between two opens. It truncates the second and closes that first. Every close returns 0, but the truncation is saved only when the kernel lets go of the file, and never if a child that inherited it is killed. This breaks P1, and the mount's reference model accepts it. | open then |
| 12 | With a retention of 6 s, a read that had waited through a cut of 37 s gave `EIO`. Its version had probably been purged, but that was not confirmed. | not diagnosed |

### On separate machines

18 virtual machines of 2 cores in three regions, 60, 100 and 150 ms apart, with a mount in each. Their power cuts drop unsynced writes. Debug builds, one run each.

| Commit | Faults | Main job's answers | Saves on mounts | Result |
|---|---|---|---|---|
| `91a9dcc`, 10 minutes | Power cuts of a leader, a majority, a region, every server, and a lock's holder. A voter off for 65 s, then another rebooted. Clocks a year ahead on a majority. A region away beyond its grace. A storage machine destroyed. | 538,688 | 2,867 | no violation, and `check --contents` was clean |
| `3fd580d`, 4.5 minutes | 12 power cuts with logs of 32 MiB, some during the 110 transfers of snapshots | 241,762 | 1,193 | the same |

Neither needed an operator, but to accept the new disks. A leader's power cut cost 0.75 s. **Other waits missed the bound of 1.5 s**: 2.6 s with storage machines down, and 2.7 s for
the power cut of a voter while the voters' cores were 80% busy.

## The round before

Its last change to the code was `9bd0cbc`. Its audits left five findings, all mended since.

| Run | Commit | Size | Result |
|---|---|---|---|
| The simulator | `8a001f2` | 101,800 seeds | [4 failed](#the-simulator): three since fixed, and one the checker's own limit |
| | `9bd0cbc` | 12,300 seeds | clean |
| The fault runner | `8a001f2` | five times 6 minutes, 231 faults | clean |
| | `9bd0cbc` | twice 8 minutes, 139 faults | clean |
| Power cuts of 15 machines, with clients and mounts on 3 more | `8a001f2` | 9 faults, among them two whole regions; 1,974,975 answers of the main job | clean, and so was `check --contents` |
| | `9bd0cbc` | 7 faults, among them every server at once; 1,438,085 answers | the same |
| An independent audit | `8a001f2` | about 1,200,000 calls, 88 faults and 74 pauses | two findings, mended since |
| Another | `9bd0cbc` | 930,744 calls, 102 faults and 50 pauses | those and three more, mended since |

The finding about a close that returned before its save went with [the new rules for close](file-versions-on-a-mount.md).

Two findings about empty disks have been [mended](bootstrap.md): a small cluster that began again with an empty tree, and a set that stayed down when its disks were back.

Two findings about pauses have been [mended](counted-time.md): a write refused by a node as it woke, and writes left unknown by a jump of wall clocks.

A leader's power cut cost at most 1.3 s on the separate machines. The pause of its machine, with two storage nodes on it, cost the main job 1.9 s and one recorded call 4.1, **against a bound of 1.5**.
In the audits, on a machine that was overloaded, a leader's death cost up to 2.0 s.

## Earlier long runs

None of these found a violation. Each also ran the main job, whose answers are all checked, and ended with a clean
`check --contents`. The longest waits are those of calls that sat out an outage: a majority without power, or a cut.

| Run | Commit | Faults | Main job's answers | Recorded answers | Longest wait |
|---|---|---|---|---|---|
| Fault runner, an hour, seed 60, on a VM of 8 cores | just after 70e382c | 512, of 16 kinds | 7,191,470 | 1,290,170 | 17.5 s |
| Fault runner, an hour, seed 61, on a busy machine | just before 89ebe68 | 510 | 7,193,673 | 1,302,458 | 19.4 s |
| Fault runner, 12 minutes, seed 62, on a VM of 8 cores | ef845a4 | 89 | 1,438,993 | 256,350 | 9.7 s |
| Fault runner, six times 11 minutes, seeds 70 to 75, on VMs of 8 cores | 5db631e, after the work on speed | 553 | 7,909,655 | 1,409,246 | 12.3 s |
| 35 nodes on 4 VMs | just before 89ebe68 | 12 | 719,000 | 125,935 | 12.7 s |
| 34 nodes on 15 VMs, and clients on 3 more | 531fc43 | 13 | 1,006,677 | 150,150 | 13.9 s |

The last two had 60, 100 and 150 ms between regions, and power cuts that drop unsynced writes. These are from the last:

| Fault | The main job's longest wait | Calls that failed |
|---|---|---|
| power cut of one machine, the coordinator's leader | 0.6 s | none |
| that machine paused | 1.0 s | none |
| two voters lose each other | 0.9 s | none |
| clocks a year off on two voters and a client | 0.3 s | none |
| a machine of the primary destroyed, and then one elsewhere | 1.0 s and 2.3 s | none |
| power cut of three voters of five, for 8 s | 10.0 s | 4 of unknown outcome |
| power cut of the whole primary; a cut of the west; a cut of the primary | 1.8 s while they lasted | refused, or of unknown outcome |

What each check examined:

| | The first hour | The 18 VMs |
|---|---|---|
| P1: files and listings read back | 25,073 | 5,005 |
| P2: racing calls linearized | 324,950 | 26,790 |
| P3: files read in another region | 126,627 | 17,828 |
| P4: writes that can succeed only once | 92,727 | 18,253 |
| P5: reads and writes while cut off | 31,752 and 10,486 | 4,503 and 1,097 |
| P6: verdicts on calls during faults | 1,010,966 | 44,764 |
| P7: racing calls replayed by log time | 503,678 | 37,807 |

## The three failures that show only at scale

These figures are from before the work on speed. Small versions of the scenarios run with the tests. [scaling.md](measurements/scaling.md) has later power cuts, under 40,000 clients.

All ran on separate VMs, and none reported a problem.

| Scenario | Figures |
|---|---|
| A voter of five killed every 4 s, 100 times, at 5,000 cross-directory moves/s offered | 4,741 moves/s were carried, 2,038,759 in all, and each file ended in exactly one directory. Polling saw 93 of the failovers, 49 of them of the coordinator. They stranded 833 transactions at the median and 9,959 at most, and left groups without a leader for 0.4 s at the median and 0.8 s at most. The two VMs could not keep up between kills, so the slowest 1% of moves queued for 4.6 s, and the slowest for 10.6 s. |
| Copying held for 30 s at 94 MB/s written, with readers chasing the newest files | The backlog reached 4.9 GB, and drained 51 s after the last write. Reads were exact, or were told to retry (111). One from behind the backlog took 2.4 s at the median and 6.6 s at most. 100 MB/s were offered; no higher rate was tried. |
| 1% of replies lost, while five leaders' machines lose power or pause | 2,325 of 232,969 replies were lost. A new leader answered 426 of the 1,410 writes among them, and none applied twice. The longest wait was 25 s. |

## The simulator

| Commit | Seeds | Failed |
|---|---|---|
| d1bd277 | 100,000 to 195,999 | 5: three stranded clients, an old tree after a restart (138087, since fixed), and a write that the harness expected to succeed 300 ms after a heal (141177) |
| eb55eb8 | 4,200 with storage nodes | none |
| ef845a4 | 200,000 to 299,999 | 2: stranded clients (268372 and 290961) |
| 6b2eec6, after the work on speed | 0 to 100,007, and 4,320 with storage nodes | 1: a follower that pulled a snapshot for ever (62479, since fixed) |
| 8a001f2 | 101,000, and 800 with storage nodes | 4: three foundings that a power cut left waiting for an operator (546452, 572208, 577159, since fixed), and one whose check ran out of time (515503) |

No seed of these lost a file, and none since ef845a4 gave a wrong answer. The history of 515503 has [since been decided](simulator.md#the-seed-that-could-not-be-decided):
it is linearizable. A *stranded* client is one whose every known node
was replaced within a few seconds: its call fails at its timeout. Nodes now announce each new map to their clients, and
[directed tests](simulator-bugs.md) cover both cases. A client that no announcement reaches can still be stranded.

## Fuzzing

Eight targets ran for ten minutes each after their last fix, with no crash. Three of them start a simulated cluster for
each input and got through only 5,000 to 23,000 inputs. See [the journal](fuzzing.md).
After the work on speed they ran again for about two minutes each, beside a ninth for the files of the log, which found one fault.

## Audits

Audits were made through the command line and mounts alone, without reading the code.

| Commit | Calls recorded | Found |
|---|---|---|
| 77b042e | 127,607 | Two mounts could both win one rename. A write caught by a cut held up a mount's reads. A killed mount could hang. Copying to one region stalled. |
| d1bd277, 065c16b | 407,736 | The same rename, by another way. A restarted region could show an old tree. A failed open left a phantom empty file. |
| ef845a4 | 66,129 | An unlink on a mount could succeed and remove nothing. The old tree remains possible if the learner that remembers is away too. |
| 2c5cc34 | 121,162 | With the primary's majority lost, writes from other regions hung instead of being refused. A primary whose disks were all rolled back served the old tree, though it could have known. |
| 11dd339, after the work on speed | 325,853 | **A close on a mount could succeed and save nothing**, if another process held the same new name open. A spurious `ESTALE` below a moved directory. |
| f730314 | 244,562 | The fix for that close left a temporary file empty if a child wrote it by name. |
| c8a1ecd | 206,941, under 23 faults | Nothing. |
| 5f31bfc | not counted | A node that was paused twice stalled a mount for up to 30 s. A node that started during a cut left writes unknown that it could have refused. One more way in which a file counts as handed on. |
| 6672ce7 | 1,289,573, under 140 faults, 31 of them of clocks | Only that last one, which [the new rules for close](file-versions-on-a-mount.md) have since removed. |

All findings have a fix and a test, but for the [known issues](../README.md#known-issues). The stall of the first audit was never reduced, but has not come back since a bug with that
symptom was fixed. The audits after those are [further up](#the-audits-before-d27304e).
