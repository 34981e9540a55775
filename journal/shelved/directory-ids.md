# A directory's id: which shard it names, and when it is forgotten

**Verdict.** Spreading is to be ported. Forgetting removed directories is dropped: it was never measured, and a missing row now means that the directory may have been lost in a restore.

What follows describes commit `c15dc10`, not today's code.

## Published directories shared one shard

A directory's shard [follows from its parent and its first name](../path-misses.md), so that a cold client can send a path straight to the right replica set. But the
usual way to publish is `mkdir staging`, fill it, and rename it. Every such directory, and each of its subdirectories with its namesakes, then lay on one shard.

| Option | Published directories | A cold read by an ordinary path | Against it |
|---|---|---|---|
| As it was | one shard | one request | the hot spot |
| Every shard drawn at random | spread | two requests, unless the guess hits the right set | nearly every read of 40,000 cold clients pays |
| Move the entries when the directory moves | spread | one request | a rename would cost the size of the subtree |
| The leader remembers recent moves | spread, if they come often | one request | it forgets a job that publishes once a day, whose directories are the largest |
| **The coordinator keeps a row for a name that was vacated** | spread | one request | two rows for a directory that has moved |

Only the last was built; `tree/src/coordinator/vacated.rs` has it. A name is vacated when a directory moves away from it, and until that directory is removed, those that are
made under the name get a random shard. A published directory's path did not give its shard before either, so reading it costs what it did. The one new cost is for
`mv logs logs.old; mkdir logs`, where the new `logs` is now read like a directory that has moved.

| 100 directories on 256 shards and 4 replica sets | Shards that hold them | Most on one | Requests for a lookup by a new client |
|---|---|---|---|
| Made in place: before, and now | 87, 81 | 2, 3 | 1.00, 1.00 |
| Published from `/staging`, before | **1** | 100 | 1.78 |
| Published from `/staging`, now | **78** | 4 | 1.71 |

Those are single runs on real processes, with requests counted by the nodes. The last row is also what every directory would cost if all shards were drawn at random.

## The coordinator kept a row for every directory that was ever removed

The row kept an id from being drawn again. An id has 48 random bits, so that looks needless. It is not: a name that is made and removed 100 times a second always has the same
other 16 bits, and by the birthday bound it would meet one of its own ids from the last day about every fourth day. The shard still has that id's history.

- **No rows, and trust in chance**: see above.
- **A counter** never repeats, until the metadata is put back from an older copy while clients still have paths cached.
- **The day in the id**, so that only that day's rows are needed. It leaves 32 random bits.
- **Forget the row when the shards prune their history** (chosen). What is left to chance is an id that one client, one snapshot or one held version still has: one in 2^48 for each, at each `mkdir` of that lineage.

So the coordinator holds a retention period's removed directories, as the shards do. All of this is reasoning; a test shows that no row is left.
