# What writes cost a crowd's metadata nodes

**Verdict.** To be ported with changes, a piece at a time under the simulator. It missed its aim of 4 cores, and edits code that has since been hardened.

What follows describes commit `c15dc10`, not today's code.

## The problem

At 500,000 operations a second `main.toml` has 6,500 writes, and nine replicas apply each. We wanted all that is not a client's read within 4 cores. **That is missed: it takes about 6.**

To see writes alone, we ran `scripts/bench-crowd` with those 6,500 writes and few reads. All figures are from a machine that builds kept full, without LTO, one run each. The servers got about
half of their 14 cores, so they were forced to batch, and waits say little. Before any change the nine nodes took 0.53 cores when idle, and **5.7 cores at only 1,300 writes a second**:
most of that was packets, wake-ups and log writes for single entries. At 6,500 a second, applying took a quarter and the store nearly as much.

## What changed

1. **A state's recent changes are found by hash**, and sorted in batches (`store/layer.rs`, `order.rs`). **Groups are flushed in turn**, each every five seconds or so, where all were twice a second.
   A restart may now apply up to 40 MiB of changes again, where it was 4.
2. **Group commit for a crowd** (`metadata/pace.rs`). A write waits up to 6 ms for company, and the coordinator sends every 5 ms, if many clients write and this one seldom does. Seals are then 20 ms apart.
   **Learners are fed in rounds** (`replica/feeding.rs`): entries, commit indexes and seals in one envelope and one log write.

| Cores of the nine metadata nodes, and the slowest 1% of `move` in the primary | Before | After 1 | After 2 |
|---|---|---|---|
| 18,500 reads a second beside the writes, 2,800 clients | 8.9, 517 ms | 8.0, 102 ms | 7.6, 75 ms |
| 2,600 reads, 8,400 clients | 7.6, 185 ms | | 6.4, 45 ms |

In the first row's profiles, another region's disk jobs fell from 0.52 to 0.22 cores. In the last run the primary's three nodes synced their logs 2,200 times a second, and another region's 450 times.

**Who may wait** was the choice. These two were rejected by reasoning: pacing whenever the rate is high would hold a few busy clients to one write a tick each, and pacing whenever reads are many would
slow an `rsync` in a busy cluster fivefold. A wait costs a client in proportion to how often it writes, so that decides.

Four smaller things were seen in profiles. A run with them, on a machine twice as full, took 6.6 cores, so no gain is shown.

- Looking for what to prune took about 13 ms every two seconds without giving way to readers.
- Each recheck of the chores stepped over the tombstones of all that were ever done, under the shard's lock.
- Replicas take the same writes, so all nine filled their memtables in the same second. Each now draws its own size.
- In a cluster too small for any code, a client's sample of volumes lived for one second, so nearly every publish asked for another.

## The wrong guess

That the B-tree was much of applying. Applying fell only from 0.71 to 0.65 cores a region, since sorting the keys took back a tenth. Its profile is flat, and we take it for cache misses.

## What is left

In the last run of the table, over all three regions: applying 1.8 cores, clients' connections 1.2, the drivers 1.0, the connections and tasks between nodes 1.1, the store and the log 0.9, parking 0.4.
Not done: the idle cost, one seal message for all groups, and the allocations in each write to a table. `bench op create` and `move`, and a lone write, were not timed again.
