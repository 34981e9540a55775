# What a replica does for a write

## The problem

Writes are 1.3% of the main job's calls, and over half of its cost once reads are cheap. Each of nine replicas applies every one.
A profile of the crowd gave 45 µs a write and replica for applying, 11 for the store and 10 to 23 for the driver. Applying took 42 to 45 µs
at 2,600, 5,200 and 6,500 writes a second, so batching does not help it.

A publish reads 10 rows and writes 13, and a move 36 and 21. They made 190 to 570 allocations. A write read its directory 3.8 times,
its account 2.8, its name 2.5, and the cursor and the level, which hardly change, 3.3.

## The limit

The estimate for all three parts together is about 20 µs. What stands in the way is memory. The profile is flat: of a learner's 34 µs, reading rows took 5.5,
writing them 4.5, of which 2.5 kept the keys in order, and decoding 2.8. A write comes every 200 µs, and in between the node's other work empties the processor's cache.
So `crates/namespace/examples/applying.rs` walks through some memory between its rounds. It also prints a digest of the store, which was the same after every change below.

## What each change gains

These are µs a write in that benchmark, at `opt-level` 2 without LTO. Each row includes those above it. The machine was busy, and **a step under 3 µs is within the noise**.

| | Cores shared with builds, one run | Cores of its own, two runs |
|---|---|---|
| Before | 30.7 | 22.5, 19.5 |
| A layer keeps its keys and values in one buffer, with slots of 8 bytes for 48. It orders keys only after a scan, or when 1,024 have gathered | 26.1 | 21.1, 20.9 |
| Keys and values are read and written with no allocation | 24.3 | 20.4, 19.4 |
| The level and the cursor are remembered, and a removal counts its usage once | 18.9 | 19.1, 17.0 |
| Outcomes, chores and the locks that a write needs make fewer copies | **17.0** | **17.0, 17.4** |

So the gain is about a fifth with a cache of one's own, and more where the cache is contended. Flushing took 6.9 to 8.5 µs on cores of its own, before and after.

## What was rejected

| | |
|---|---|
| Sending the leader's rows in place of running the rules | A prototype took applying from 33 to 9 µs in a replay, but a whole write in a cluster only from 992 to 897. A write grew from 298 to 1,013 bytes on the wire, and a forgotten piece of state in memory would diverge in silence. |
| Handing each flush to the store as a finished table | It gained nothing. |
| Appending to a page of outcomes in place | We guessed that rewriting the page was dear. The copy takes 0.07 µs. |

## What stands in the way

- **The gain has not been shown in a cluster.** [Rehearsals](waiting-for-the-disk.md#what-it-costs) came next, and cost more than this saved: with both, applying took 31 µs where it had taken 25.
- We did nothing for the driver, which took 10.5 µs a write on a learner and 19.9 on a voter, at 5,000 writes a second. At that price 26,000 a second take half of a voter's driver. One driver has not been run at that rate.
- The store's flush is as it was. It is paid for each row, so the next step is fewer rows.
