# A flat index of encoded directories

## The problem

A read cost a port's thread 13 µs, where a bare UDP server takes 4.6. In a profile of the main job the largest part beside the kernel was rows and listings: 4.1 µs of 13.9 outside the primary.
A lookup searched two layers of recent writes and a cache for the directory's row, did the same for the entry, decoded both, and encoded the entry again. A listing copied its kept page a byte at a time.
The limit is three lines of the processor's cache (a directory, a cell of its hash table, the entry) and one copy of about 100 bytes.

## Two designs

| | The prototype | What was built |
|---|---|---|
| Belongs to | a thread of the port | a replica's `Machine` |
| Key | the path, as on the wire | the directory's id |
| Stands in for | paths, intents, the path's check, times and rows | rows only |
| Finds out about a change | by comparing a sum of counters (stamps), which applying raises | applying removes the directory |
| Lock | none | the shard's, shared, and never waited for |
| Measured | a read from 12.8 µs to 8.0, with held batches; 86 to 94% hits in the mix | see [held-batches.md](held-batches.md#figures) |

The prototype had a list of gaps: several replica sets, closed directories, reads by id, entries in flight, withheld replicas. Each is a rule of `Reading::poll` or of `Host::read` that a reader without the lock has to state a second time, and each
mistake in that is a stale read. Its counters were also shared among directories, so a write to one of 40,000 job directories could drop an unrelated one.

So the index went *under* the rules. `Reading::judge` is now apart from the reading of rows. A read takes the shard's lock, is judged as ever, and only then looks in the index in place of the rows. All five gaps close with no code of their own.
There are no stamps: `Watched::write` sees every row that the shard writes, and removes the directory under the exclusive lock. A replica that is replaced gets a new `Machine`, and so an empty index.

**The price** is the lock, the judgement and one more hash table. That whole step was 2.3% of the port's samples, and its parts that were not inlined about 1% more. We did not build the design without a lock a second time to compare.

## What a hit must still check

- **Time.** Outside the primary a read is of the past. A copy serves only times from its newest change on, and none before the shard's history begins.
- **Permissions.** The directory's own are in the copy. Refusals are left to the rules.
- **Redaction.** A user who may not open a file gets other bytes. Each entry names one of at most 16 sets of permissions, so a user's own private files hit too. A file with pieces never hits for a user's credential.
- **Reads of the past** by `When::At` always take the rules.

Debug builds, and so the simulator and the tests with real nodes, work out each hit again from the rows and compare the bytes. That check reads past the cache, so that a seed runs alike in every build.
`flat_index.rs` makes 15 kinds of change under every kind of read, as root and as a user, in both kinds of region. With the planted `KeepChangedDirectory` it fails on each seed.

## Filling

A task fills the index, not the port: a directory of 4,096 entries takes over a millisecond, and its rows may be on the disk. The index has a ninth of `cache`, which the cache of rows gave up.

| Hazard | Answer |
|---|---|
| In a tree of billions, most directories are read once | A directory is asked for at its second miss, among 64 counters for each shard |
| A tree that is larger than the index would be filled and evicted for ever | After an eviction the task rests 50 µs for each entry, so it takes about 1% of a core |
| A busy directory that keeps changing | It is not filled again for 1 ms for each of its entries |
| Waking the task for each miss | It sleeps 2 ms after each batch of requests |

These constants are calculated, not tuned. A tree larger than the index was [measured later](pruning-from-memory.md), and a full index now waits for 16 misses.

## What stands in the way now

- A directory that changes often, or has over 4,096 entries, takes the rules. The next step would be to mark single names as changed, and keep the rest.
- On 84 machines with 100 million files, before this index, the tail of the Zipf distribution was mostly first touches. There a miss matters as much as a hit, and a miss still costs what it did.
- The filler holds the shard's lock while it scans. That scan can go to the disk if the directory is longer than its cached front, as a listing's can.
- A listing's first page is now kept twice if handlers list the directory too: here, and as a note beside its rows.
