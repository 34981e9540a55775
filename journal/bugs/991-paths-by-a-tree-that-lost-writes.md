# 991: after one replica set was restored, paths led to other directories than the listings showed

**Showed.** By reading, and then in the tests below. The coordinator resolves paths for clients, by its own tree. If it had lost a move, `/old` still led to the directory that was now `/new`, so writes and removals by the old path took effect there.
If it had lost a `chmod`, it decided `mkdir` and `mv` by the old mode. And an intent that came back with a shard's backup blocked its name until the coordinator next changed its leader.

**Cause.** Nothing told the coordinator that it and a shard differed, unless a transaction met the very name.

**Fix.**

- A shard whose voters have leapt, since they could not rule out a loss, tells the coordinator (`metadata/leaps.rs`). That breaks all paths and begins a new reign, whose sweep ends old intents.
- Each shard and the coordinator keep a checksum of the decisions that changed directories there, and compare them at each sweep (`tree/tally.rs`). They differ only if one has lost such a decision.
- If they differ, the tree is *in doubt* (`coordinator/adoption.rs`). It resolves no paths. It takes permissions from the shards, and relies on a directory's place only once the parent's shard has confirmed it, from the root down.

**Test.** `the_coordinator_resolves_paths_until_it_and_a_shard_differ`, `permissions_that_the_coordinator_has_lost_still_keep_others_out`, and `simulated/one_set_restored.rs`.

**Cost.** Formats: the checksums, a time in each of the coordinator's directories, the sweep, three commands and one call. A decision on directories writes one more row for each of its shards.
After most voters of a set have rebooted there are a few more reigns, and each cached path is resolved once more.
A tree stays in doubt for good: a path that is not cached then takes a request for each name, and moves of directories involve all shards.

**Left.** Until the sweep, some tenths of a second after the set serves again, the tree is still believed. That breaks no promise, since [none covers such a loss](../../docs/running/operations.md#a-diverged-region).
