# Pacing the pass over the whole tree

**Problem.** After a leap, a [pass](bugs/827-a-moved-file-loses-its-record-in-a-restore.md) reads every entry and [logs a note](bugs/1001-a-file-with-two-names-after-a-restore.md) for every file with blocks.
It read 16 shards at a time as fast as it could, just when the cluster had come back from a power cut. A new leader of the coordinator began it again, so on a large tree it might never end, and no room is freed until it does.

**When it runs.** After every leap, and after a `vouch`. Voters leap only if most of them are unsure of their logs. So a restart has no pass, nor a reboot of a minority, nor any reboot with trusted marks that are sound.
By default a power cut of a set still has one: most of its machines may have been restored whole, and only the pass then keeps a moved file from being erased.
A surviving minority rules nothing out, since the others may have gone on without it and then been rolled back.

**Pace.** Two shards are read at a time for each replica set, and each reader rests three times as long as its last page took. So the pace grows with the cluster, and falls when the cluster is slow to answer.
A fixed number of pages a second would be too slow for one cluster and too fast for another. The last page of a shard has no rest, so a small tree is done at once.

**Going on.** After each page the shard that was read logs a bookmark with the pass's random id. A new leader that finds one id on all shards goes on. Otherwise it begins again, as it must after another leap.
We first meant to know the pass by the time that it reads at. But two leaders that both begin one can arrive at the same time while the clock stands still, and one's bookmark would then vouch for notes that the other has voided.

## Figures

64,000 files with blocks in 8 shards of one set, on tmpfs, after three reboots of all voters. Before is the release build of `06cc586`, and after is an optimised development build. The machine's load was 100 to 200 on 32 cores.

| | Before | After |
|---|---|---|
| seconds for the pass | 1.10, 0.98, 0.98 | 4.65, 4.45, 4.51 |
| CPU seconds of the three nodes, from their start to its end | 2.8, 3.0, 5.2 | 4.4, 5.4, 6.9 |

That is 14,000 files a second for one set. In proportion, 2 billion files on 8 sets take 5 hours, in which no room is freed. That is an estimate: a tree that does not fit in memory will be slower.
The pass also does more than it did, for [1190](bugs/1190-a-purged-file-comes-back-with-a-restore.md), and we did not separate that from the difference in builds.

**Not built.** Only a version that is younger than the loss can be a file's second owner. So the pass could log notes for those alone, and merely compare the old ones with them. That would make a pass after a clean power cut
almost read-only, at the price of reading the tree twice.

**Tests.** `keeper/passes.rs`.
