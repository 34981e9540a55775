# Applying entries beside the driver

## The problem

`bench op create` did 47,000 a second and a call took 12 ms, yet no core and no thread was full. We guessed at the log's
thread, or at Raft's cost for each group. Timers around each stage of the driver showed otherwise:

| One voter of five, in each second | ms |
|---|---|
| applying | 607 |
| the rest of the turn, and sending | 152 |
| taking in envelopes, requests and results | 90 |
| waiting, or yielding | 147 |

Within those rows, 50 ms went to freeing the changes of flushes, in stalls of 10 ms. A job does that now.
The driver was one task at about 90%. It moves between threads, so no thread showed it. A write passes three drivers'
turns in a row, and each turn was mostly spent on other writes' entries. A log write took 0.25 ms of the 10.

## The options

| | |
|---|---|
| Apply in parallel within the turn, and wait | Not built. Acknowledgements would still wait for the slowest group. |
| Tasks on the runtime | Not built. A task that the driver wakes tends to run on the driver's own thread, and a machine may block on the store. |
| **Batches as blocking work, a group in one at a time** | 47,000 to 68,000 a second, at which the cores were full. |

A batch answers its proposers and shows its effects itself, so neither they nor readers wait for another turn. The price is that
a state can be ahead of what its replica knows. So the contents carry their own position, and flushes and snapshots take it from there.

Waking a thread costs more than a few entries do, and in `main.toml` most turns have only a few. So the driver applies up to 8 itself,
unless the store is reading from a disk. These are single runs on 13 cores of a busy machine, where the same binary varied by 20%:

| | creates a second, against the usual setting in the same turn |
|---|---|
| up to 64 entries on the driver | 65,000 against 81,000 |
| none on the driver | 86,000 against 97,000 |
| batches of 16, six at once | 90,000 against 97,000 with 32 |
| **batches of 64** | 103,000 against the same 97,000 |
| no yield before a turn | 75,000 against 81,000 |

## Not waiting for one's own disk

A voter used to apply only what it had synced. But a committed entry is safe on a majority, and waiting made a leader's proposers, and
a follower's readers, as slow as that one disk. A proven voter now applies all that is committed. Its state can thus reach the store
ahead of its log, which recovery already had to expect after a snapshot. Entries stay in memory, and uncut, until they are synced here.
Learners still wait, since they may show only what they would show again after a power cut. `tests/slow_disks.rs` shows the
effect with a disk of 900 ms. We did not measure it on a real one.

## Followers that nobody reads

With 256 groups a batch has about one entry of each, and every entry finds its group's rows cold. Four of five replicas apply only
so as to keep up. So a follower lets 12 entries of a group gather, for at most 100 ms, unless the group has been read there in
the last two seconds. Any read ends it at once, and an entry after a quiet spell never waits. It does nothing for `main.toml`,
where all groups are read. It is for loading data.

| In turns, on 13 cores of a busy machine | creates a second | µs to apply an entry |
|---|---|---|
| at once | 80,000, 81,000, 84,000 | 11.0, 10.3, 10.0 |
| **12 together** | 90,000, 81,000, 102,000 | 8.5, 8.2, 7.7 |
| 32 together | 87,000 | 7.9 |

## Readers

Readers block on a group's lock while a batch has it, which is for at most 64 entries. In `main.toml` at 120,000 a second a voter's
threads were blocked 26 times a second, for 1 ms in all and 0.2 ms at most, so we left it. With every core full it is worse, since
the holder is preempted: under `create`, 50 ms a second and up to 6 ms.

Seals made each replica run the whole end of a turn several times for each seal. Sparing them that, with the other changes here,
took that stage in `main.toml` from 99 to 26 ms a second.

## What is left

Before followers gathered, a quiet machine did 100,000 creates a second with 14.2 of its 16 cores busy, against a target of 130,000.
So the limit is now CPU time. On the busy machine a create cost each replica about 24 µs: 6.6 in the machine, 4.3 to flush, 4.8 in the
driver, 4.6 in the network, 1 or 2 in the log, and the rest in waking threads. Log writes could be spaced a millisecond apart to save
wake-ups, but a lone caller would pay for that, so it was not built.

## A second look at a save

At 158,000 a second we looked for work that a save could do without. **We found about a twentieth, and the target needs three tenths.**
Shares of the metadata nodes' CPU in `bench op create`, on 13 cores of a busy machine:

| | before, % | after, % |
|---|---|---|
| applying | 30.9 | 27.9 to 28.6 |
| … of which outcomes | 7.5 | under 4.5 |
| jobs: the log, the store's journal and memtable, changing cached runs | 18.8 | 16.2 to 18.3 |
| fjall's own threads | 4.6 | 2.8 to 3.5 |
| the driver | 19.6 | 22.4 to 23.1, since it now also posts stances for readers |
| connections | 14.3 | 15.5 |

The last page of outcomes is now in memory, a flush's values share one buffer, and a changed run is copied once and not twice.
In turns, a save cost a replica 19.8 and 18.3 µs before and 17.9 and 18.0 after, which is within that machine's noise.

- **The shared buffer alone gained nothing** (18.9 and 19.1 µs against 18.5 and 19.0), since each look at a page of outcomes then copied it.
- **Flushing at 16 MiB for 4, and gathering 48 entries for 12,** gave 20.1 and 20.8 µs, and 21.4 together, against 20.2 and 19.5. So we were
  wrong that applying is mostly a matter of cold rows: it is the same with four times as many entries together.
- **The store's journal is not the cost** that we took it for. A whole write to fjall is 6 to 7%, and its memtable is most of that.
- A save looks up its name and its directory twice each. Handing the first answers on would save about 3%, and was not built.

No function has over 7%. What is left to try is a different design: fewer replicas that apply at once, or one Raft message for
many groups, since 512 calls over 256 groups put about one entry into each append, acknowledgement and announcement.

## A fault in the middle of an entry

Found by reading. When a read of the store failed, a batch let go of its group with half an entry written. Readers could see that. The
driver could also flush it, under the checkpoint of the entry before, until it heard of the fault. The replay then met its own first half:
a settle found no intent and skipped its effects, and the replica differed from the others without a word. No test could see it, since
the tests' driver heard of a fault at once. It can now hear late, as the real one does.

A batch now takes the contents out of their lock, and puts them back only when they are whole. Undoing the entry instead would need a copy of
each machine's memory, and the node stops anyway.

**Not mended:** the driver takes a group's lock to begin and end a flush, and to freeze a snapshot. So it waits, and its beats with it,
for a batch that waits for a slow disk. Passing over a locked group would never flush a busy one. Locking inside the flush's job would do,
but the simulator runs a job in one step, and would then never apply an entry during a flush. We have not measured the wait.
