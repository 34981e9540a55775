# Why the tests missed an operator's worst day

## The problem

At `62114e1` more than 100,000 seeds and some hours of the fault runner had lost no file. Then we were told of eight ways to lose files or stop
the cluster, each reproduced by hand on real processes. None needed a rare interleaving: most happen every time. So more seeds would not
have helped. The harnesses did not do the things, or did not look at the results.

## Why each was missed

| The bug | Why neither harness saw it |
|---|---|
| Disks that were merely unmounted were erased | Faults stayed within P1 by striking only two storage nodes of a region, and a disk that left never returned. We had counted a disk's *absence* against the budget for *loss*. |
| One unreadable span stopped all repair | Every dead storage node was back within 6 s (16 s on real processes), so no run ever depended on a repair being finished. No fault made a span unreadable, since that is beyond P1. |
| A lagging region never caught up | The simulated log never reported that it was full, and no simulated load came near the 8 MiB window of flow control, so any backlog crossed in one round trip. The load also stopped *before* the wait for the regions. The runner's log was never filled. |
| No space was freed while a region was away | Nothing looked at space during a fault, and the seeds did not look afterwards. Cuts were shorter than retention. |
| Wrong clocks on a majority ended retention | **The simulator had this fault, met this bug, and excused it.** Those seeds got a retention of ten years, and a save that was fenced counted as refused. Nothing looked at dates. The runner had no wrong clocks. |
| Both versions of a replaced file were lost | It takes an outage longer than retention, and a `restore` afterwards. Seeds with a short retention left `restore` out. |
| One listing of the past stalled everybody | Work takes no time in the simulator, and its directories have a few entries. The runner has no greedy user. **Neither sees this now**: a directed test does. |
| A dead voter and a reboot stopped the primary | **The simulator knew, and avoided it**, with a lock whose comment said that both at once "would rightly stop the group". |

Three habits lie behind these.

1. **Every fault was shorter than every timeout.** Faults lasted seconds and periods lasted hours, so the code that gives up on something and erases it
   ran only in scenarios that were written by its author. That is the most dangerous code there is.
2. **The checks were of answers alone.** A cluster that never frees space, never finishes a repair or says OK over lost files gives no wrong answer within a run.
3. **Where the system failed, we narrowed the harness to what the system did.** An exception in a test is a claim that users will accept that behaviour.
   Neither of the two above was in the README.

## What we do now

An *accident* lasts longer than every grace and retention period, strikes any number of nodes, and is then undone. It destroys nothing, so nothing may be lost.
We shortened the periods instead of lengthening the runs: an accident takes 20 simulated seconds. [testing.md](../testing/README.md) lists the accidents and the checks.

One general seed in fifty is *long*: it has storage nodes, short periods, an archive of files that nobody touches, and one or two accidents after its usual faults.
Making all seeds long would have cost about ten times as much. Every seed now keeps its load going until the regions have caught up, and half have logs and windows that overflow.

The checks of space and of `status` go by what is on the simulated disks, and not by what a server says of them.

## Do they find the bugs?

Each accident was first run alone on the code that had the bug, on seeds from 2,000,000,000. The numbers below leave that off. A seed means something
else after any change to the code, so they cannot be repeated now.

| Accident | Code | Seeds that failed | How |
|---|---|---|---|
| `UnmountedDisks` | `576f01e` | 12 of 18: 0, 2, 3, 4, 7, 8, ... | seven times `status` was OK over lost files, and five times a file could not be read at the end |
| `ExchangedDisks` | `576f01e` | 1 of 18: 16 | a file could not be read at the end. Nobody had reported this one |
| `DeadStorageNode` | `576f01e` | 5 of 18: 4, 10, 14, 15, 17 | the repair never ended |
| `CatchUpUnderLoad` | `f5a33c4`, with a log and a window of 8 kB | 3 of 30: 1, 2, 9 | a region was still 11 to 84 s behind after two minutes |
| `RegionAway` | `576f01e` | 6 of 12: 1, 2, 5, 6, 9, 11 | space did not come back, so the outage never ended |
| `ClocksAhead` | `576f01e` | 18 of 18 | new files stayed a year ahead |
| `StorageAwayBeforeTheCopy` | `576f01e` | 7 of 18: 1, 2, 5, 6, 9, 11, 13 | the old version could not be restored |
| `DeadVoterAndReboot` | `576f01e` | 16 of 18 | no write was taken |
| `UnmountedMetadataDisks` | `576f01e` | 9 of 12 | the set stayed down when its disks were back |
| `FullRegion`, `DrainedTooMuch` | `576f01e` | none of 18 | |

The seeds now draw windows of 16 and 64 kB. Whether those would have shown the old bug of catching up was not tried.
Half of the seeds have one region, and pass the three accidents that need more without trying them.

On real processes at `41b77f7`, `dead-voter-and-reboot` and `unmounted-metadata-disks` each stopped the primary, and during `unmounted-disks` `status` said OK.
That run lost no file, since the two other regions had copies. The runner's `region-away` and `clocks-ahead` were written after their bugs had been mended, and
its `dead-storage-node` passed, since it damages no file. Nothing in the runner fills a log.

## What we got wrong on the way

- We expected a small log to be enough for the bug of catching up. With 4 kB, 300 general seeds passed; with 8 kB and a busy shard, so did 40 long ones. The follower's whole backlog was
  on its way before the log was next cut. It took a small window too, which is why that is now one of the `Limits`.
- `UnmountedMetadataDisks` passed 18 seeds of 18 while its nodes always lost power. The bug needs the high-water mark, which only a restart of the process keeps.
- The first check of `status` looked at storage alone, and called it a lie when a whole region was dark. The command reports that, from the metadata nodes.
  The same went for a node that was catching up. The simulator cannot run the command, so it repeats these few of its rules; the fault runner runs the command itself.
- A read that an accident holds up for longer than retention may find that its file has been replaced and purged. It is rightly told that the file is gone, and six seeds of 400
  took that for an answer about the path. It now counts as unanswered, but only if the path no longer has that file and retention has passed.
- With two replica sets, one that is back from an outage can fence a file, rightly, in an entry that is dated before the outage. The harness now asks every node's clock.

## What they have found since

- **A set that started without its disks did not recognise them afterwards**, if one of its first shards had since moved to another set. Its empty replica of that shard
  asked the new voters, counted as proven, and so raised the node's high-water mark. A replica that is no member is no longer proven. The scenario is in `simulated/founding.rs`.
- The checker of timelines gave up on [a write that showed late](simulator.md#a-write-that-shows-late).
- **On a mount, an append whose close had been refused was saved seconds later**, so a program that tried again had its line twice. The periodic save of logs
  had waited behind that close, and storage came back during its turn. The fault runner found it in the first run of `unmounted-disks` that had appends.
- **A set that ran without its disks made open files look abandoned.** Its nodes counted time from zero, so the storage nodes took every open file for one from the future and
  dated it near zero. A node that knows that it has lost its log no longer tells the time. We found this by reading, while explaining another seed. The scenario is in `keeper/reaping.rs`.
