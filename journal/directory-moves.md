# A directory's move visits only the shards below it

## The problem

Clients cache paths, and the shard at a path's end checks that no directory on it has moved. So every directory move,
and every change of who may search, prepared and settled on all 256 shards: 512 log entries, each on 9 replicas. In
`main.toml` that is one operation in 20,000, and those 20,000 make about 400 other entries. It also held the safe time of
every shard, and one shard without a leader stopped all directory moves.

## Chosen

The coordinator has the tree of directories. It walks the subtree, and visits the shards that hold any of it. A walk that
meets more than 128 directories, or more than there are shards, gives up and takes all shards. The code is
`tree/src/coordinator/reach.rs`.

## Why that is enough

Take a path that led to directory X at time *a*, and that is used at X's shard as of time *t*.

- **Only the first break matters.** Let D be the first directory on the path to move or close after *a*, at time T. Until T
  the path led to X, so X was D or below it at T, and X's shard has an intent from before T and then the break. It may never
  hear of later breaks, and need not: the path is stale from T on.
- **X left the subtree earlier.** That was itself a break of the path, and an earlier one.
- **X was removed before T.** Its shard says so for any time from the removal on, and before that the path held.
- **X was made in the subtree, or moved into it, after the prepares went out.** The decision walks again. If it finds a shard
  that has not voted, it decides nothing, and the transaction prepares on all shards, which cannot fall short.
- **Reads at the tide mark** wait for an intent on their path that may commit by their time, and that intent is on X's shard.
- **An answer is never dated before its path was good** ([simulator-bugs](simulator-bugs.md), 11). Whatever last made the path
  good, a mkdir, a move or a chmod, had X at or below it, and so raised the log time of X's shard.
- **Forgotten breaks** are counted by each shard for itself, as before. It now takes far longer to hear of 4,096.

So a shard can check a path *only if the path ends there*. Nothing may take it to know of all moves.

## What we missed

That argument is about wrong answers. Seed 280 showed that a right one may never come. A path is dated by the shard of the
directory *before* its end. After a `chmod`, the parent's idle shard went on giving out a date from before the break, and
the client was told "stale" for two minutes. Visiting all shards had been moving their time on, unnoticed. So the parent's shard
takes part too. The same would have happened where a busy shard has forgotten breaks that are later than an idle one's time,
so idle shards are now sealed five times a second even in a cluster of one region.

## The other option

Locking the subtree against new directories would spare the second walk. But every mkdir would have to look for a lock
on each of its ancestors, and a move would have to wait for the mkdirs that are under way below it. The second walk costs only
directory moves, and needs no lock.

## Tests

Two bugs are planted. `MissSubdirectories` visits only the shard of the directory itself, and `MissGrownSubtree` leaves out the
second walk. The simulator's clusters have 2 to 8 shards and trees four deep, so both the walk and its giving up occur.
Seeds catch the first at once. The second needs a race, which one seed happened on and later none did, so
`tests/simulated/subtrees.rs` forces it ([simulator](simulator.md)).

## Measured

Five voters on 13 cores of a busy machine, one run each. `bench run` with only `move_directory` in its mix moves 64 directories
between two parents. Patches that were not kept gave those directories subdirectories, and forced all shards for the first row.

| Below the directory | one at a time: median | 32 in flight | CPU for each, at 32 |
|---|---|---|---|
| nothing, but all shards are visited, as before | 4.4 ms | 971/s | 11.6 ms |
| nothing | 1.6 ms | 6,558/s | 1.2 ms |
| 16 directories | 2.3 ms | 3,097/s | 3.0 ms |
| 200 directories, so all shards | 4.3 ms | 961/s | 11.5 ms |

In `main.toml` at 60,000 a second the median directory move in the primary took 7.4 ms with all shards, and 3.3 and 2.7 without.
The waits of the other operations did not change by more than the noise.
