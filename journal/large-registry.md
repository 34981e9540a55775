# The registry with 60,000 disks

**Problem.** With 1,500 storage nodes of 40 disks and only 250 calls a second, 06cc586 took 140 to 218 ms for the slowest 1% of saves. Adding 125 nodes made that 30 s, and 9% of writes failed.
Switching off the planner and the tick brought it to 11 ms. Both walked every disk four times a second, on runtime threads, under a lock that each heartbeat also took. Founding had not ended after
6.5 CPU-minutes, since each new disk was compared with all. A reader fetched a page of 256 volumes, 43 kB, for nearly every span.

## What each change gains

`cargo run --release -p tidewater-namespace --example large_registry` times the steps with no network. The old figures are from a like program at the same size. Each is one run, without LTO, on a busy machine. Times are medians.

| Change | Step | Before | After |
|---|---|---|---|
| moments by node | a tick | 37 ms | 0.4 ms, which grows with the nodes. 14 ms once, when all disks are enrolled |
| copying on write | a heartbeat of 40 disks | waited for ticks and plans | 5 µs, or 80 µs more if a survey shares the census |
| snapshots | the lock that a plan holds | 120 ms to 2.7 s | 1 to 2 µs |
| events | plans at rest | 120 to 190 ms, with pauses of 250 | 118 ms, every 15 s |
| short entries | applying one | 2,048 amendments | 128, in 2.7 ms. 6 ms at worst for a lost rack, and 31 in founding |
| disks by node | `disks_ever` | 1.6 s | 48 ms |
| the same | founding | not in 6.5 minutes | about 40 s: 86 plans and 5,205 entries |
| edits | what a mirror reads when a rack dies | 26.4 MB | 1.5 MB |

A lost rack is 54,772 appointments, in plans of 290 ms. The whole table is 61 MB encoded, and a replica loads it in 5.8 s. A region's health takes 9 ms, or 142 with a rack lost, and a writer's list of volumes 1.7 ms.
Plans have not become cheaper, only rarer and harmless.

## Decisions

**No queue for heartbeats.** An earlier draft (in `journal/shelved/`) queued them, and made a new census at each tick, in 40 ms. A drain would then have judged by reports that were still in the queue, which is
bug 511, and so would the list of doubts and the check of generations. Instead the census keeps a *moment* for each node and no counter for each disk, so a tick touches no disk and a heartbeat takes
microseconds. It is copied on write, node by node, so no reader holds its lock. A heartbeat is in the census when it is acknowledged, and the three special cases never arise.

**Persistent tables** (`imbl`) make a snapshot of the catalog free. A confirmed survey takes its snapshot after the confirmation. The check of a save's epochs takes no turn among the long surveys.
It does wait for apply, so plans are cut into entries of 128 amendments.

**Plans come from events**: a disk that comes, falls silent, dies or fills by a percent, and any change of the map or of a volume. The plan itself is still made afresh, which keeps a new leader simple.
Some work has no event, so there is also one plan a tick for each 1,000 disks: every 15 s at full size, and as before in a small cluster.

**Heartbeats carry changes**, to a replica that has acknowledged the last. That helps only a quiet fleet. At 10,000 files a second every disk is written in every period, so `bench-fleet` by default has every report change.
It also cost a bug, which an old test of the simulator caught before it landed: a node that was paused until its disks were forgotten went on saying "no change", and was never enrolled again. A replica now asks for a whole heartbeat once it has dropped any report.

**Readers ask a storage node.** To return the disks with `open` would make 30% of all calls dearer for the 0.2% that read. To ask the registry for one volume would still load one replica set in step with the reads.
A mirror's answer is used only to try a read. A false geometry cannot pass, since the digest covers one hash for each block. A failed read asks the registry before any verdict, and writers never use the cache.
The first miss of a file from another region asks the mirror again instead, since it is nearly always a file that is not copied yet. The price in a small cluster is one short call for each volume, where one page held them all.

**A storage node still mirrors all volumes.** Keeping only its own would make "no such site" ambiguous in code that erases blocks and declares files lost. Instead the others are kept encoded, changes come as edits, and a
replica sends long pages one at a time, with a pause.

## On real processes

[journal/measurements/scaling.md](measurements/scaling.md#a-fleet-of-60000-disks) has the figures of `scripts/bench-fleet`. **The bounds were missed while the fleet grew and while it lost a rack**, though no call failed. The cause has not been
isolated. The machine was shared, 375 new nodes were reading 23 GB of tables, and a metadata node's use rose from 0.7 cores to 1.2. Pages for mirrors are still encoded and encrypted on runtime threads, and an entry takes
2.7 ms to apply where 1 was guessed. The busiest node, presumably the leader, used a core more than the others: while moves keep ending, no plan is empty, and the next follows with no pause. Those are the first things to try. The old binary cannot run this benchmark, so there are no alternating runs.

**Three of those were then changed, by reasoning alone.** No machine was free to run the fleet again, so what they gain is not known.

- A call that finds the registry applying an entry now sleeps and looks again. With 1,500 nodes polling, every runtime thread would otherwise wait for that lock.
- While the cluster has writers, the leader rests 150 µs for each amendment of a long plan, and begins the next no sooner than five times as long as the planning took. A lost rack's appointments then take about 10 s.
- Long pages for mirrors are then 8 ms apart, and not 2. Founding has no writers, and is as fast as before.

## What failed

- With 3 cores for the stand-ins and a `status` every 2 s, one region's nodes flickered. `status` dialled 1,500 nodes at once, and called those absent whose handshakes were last in its queue. It now dials them 2 ms apart.
- With about 3 cores for everything, on a machine full of compilers, founding never ended: 13,500 TLS handshakes timed out and were begun again. One machine plays 1,509 here, but a real metadata node also meets 1,500 at its start.
- The stand-ins' courier read only the block that was asked for, so 10 reads failed when its rack was lost. It now reads the span, as a real one does.
- At about a tenth of a core, one script of bug 125 found 16 of 200 files unreadable within its one second each, and the other never saw its cluster healthy. Two repeats of the first that also ran `check --contents` found
  no file missing, and both scripts held in the full tests. Timeouts are the likely cause, but that was not shown.
- Stand-ins took ports without looking whether they were free, and one was not.

## Left

- **Each new map goes whole to every client**: 89 kB, so 3.6 GB for 40,000, by arithmetic, and `admin add` makes one for each node. Clients should get changes, or only the nodes that they use.
- Every replica in every region hears every node, 3,000 calls a second, and its own region's polls. Heartbeats for other regions could go through one replica there.
- A region that starts reads 500 whole tables from its replicas. A mirror could be kept on disk, or fetched from a neighbour.
- A writer's list of open volumes is some 30 kB every 30 s.
- No real storage node with 40 disks was run beside a table of this size.

**Tests changed.** None was weakened. `registry/tests.rs` became `registry/tests/mod.rs`, and only builds its values differently. The new ones are `fleet.rs` there, those of `volume_table.rs`, and the simulator's `keeper/mirrors.rs`.
