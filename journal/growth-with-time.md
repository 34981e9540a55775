# What grew with time alone

## The problem

Two tables grew although the tree did not. We found both by reading the code, and the sizes are estimates.

- The coordinator kept a row for each directory that was ever removed, so that its id was never used again. At the main job's 400 `rmdir`s a second that is 12.6 billion rows a year, in one group.
- A file that was purged within a day of its birth left a fence for 30 days, which refuses a late save. So *shortening* the retention could add 26 billion rows.

And shards went to replica sets by their number modulo the sets, so a fifth set moved 80% of them, where its share is 20%.

## Floors

Both kinds of row refuse an id for ever. So a row may go only once a logged floor refuses that id in its place.

**Fences** had such a floor, which followed 30 days behind. Now the leader logs how far it may go: to a quarter more than `abandon_after` or a day, whichever is longer. By default that is 30 hours.
The leader says so in the command because the shard does not know that setting.

**Directory ids** were random throughout, so no floor could stand for them. A new id has its day of log time in its top 16 bits, and the floor follows a day behind.
That leaves 32 random bits within a day, which is enough while the tree can be asked whether an id is in use. A tree that may have lost writes cannot, so for two days after that the day is random too.
A keyed permutation of a counter would need no rows either, but a counter goes back when writes are lost. We did not build it.

`crates/namespace/tests/tree/ageing.rs` works on a steady tree for 90 days. After its first week no table's count of rows changes, no id comes twice, and each late save is refused.
**It runs the real machines, but not in the simulator**, so it does not show that the leaders' upkeep keeps pace, nor what the registry and the storage nodes keep.

## Placing shards

The map now lists each shard's set, once the number of sets has changed. A change moves only the shards that it must. Where dealing them out in turn moves no more, as from one set to two, the map stays without a list.
The storage nodes' chores had a modulo of their own, which is gone. The simulator's `many_sets` adds a third set.
