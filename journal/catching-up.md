# Catching up under load

The rules are in `crates/consensus/src/replica/retention.rs`, and the scenarios in `tests/catching_up.rs`.

## The problem

We were told that a region never caught up: one shard of 700 MB, 150 ms, 8 MB/s of log and a cut of 45 s. It pulled that shard six times. We saw the same with one node in each region, and files of 1,000 bytes
saved and removed. The log was a ring of 256 MiB. A snapshot held back the cut only until it had been sent, and the next tidying then threw away the log that had to follow it.

That was one cause of seven. We found the others by reading, by a narrow link in virtual time, and by watching the real run.

| Cause | Now |
|---|---|
| A full ring cut past a follower that had just got its snapshot. | The log may grow with the snapshots that are being sent. |
| A group kept 10,000 entries for an absent follower, which is two seconds of a busy shard. | Only bytes limit the log: `log_size`. |
| A backlog went at 1 MiB a round trip, which is under 7 MB/s at 150 ms. | It may fill the link's window. |
| A fetch from the disk stopped where the entries in memory began. Those moved on meanwhile, so the follower stayed 512 KiB behind for good. | It reads on into them. |
| A silence of 400 ms ended a download. Our run began 18 downloads and finished one. | A learner waits for the link, and the source keeps the snapshot for a minute. |
| On a narrow link, pulls and probes were repeated while their answers were still queued. | Nothing is sent again while it may still arrive. |
| On a busy machine a follower applied more slowly than the load, since each 64 entries waited for two threads to wake. | It applies 512 at a time while it is far behind. |

## How much log to keep

| Option | Against it |
|---|---|
| Never cut past a follower that is in touch | One whose link is too narrow fills the primary's disks. |
| Only a larger ring | Some shard is always too large for it. |
| Slow the writers | One region would hold the others hostage. |
| Send snapshots of what has changed | A second mechanism, and the store cannot list its changes. |
| **A ring that grows by four times the bytes of snapshot sent** | The factor is a choice. |

While a snapshot goes at *s* bytes a second and the node logs *w*, the log after the snapshot fits if *w* ≤ 4*s*, however long the transfer takes. If a link carries both, that is any load up to four fifths of it. Above that, `log_size` has to
cover the difference. No bound can cover every load below the link's rate, since the time to catch up grows without limit as the two meet. The log is at most `log_size` and four times the state, and never more than the space that it leaves free.
A follower that cannot keep up is cut off and starts again.

`log_size` is 4 GiB: eight minutes at 8 MB/s. Three rules keep that from being the usual size. A follower that the ring has passed holds nothing back, learners keep nothing for others, and beyond 256 MiB entries stay only if a follower needs them.
We had overlooked the last. A quiet group's last few entries had always kept the ring full.

## The store grew more than the log

During one transfer the sender's store went from 1 GB to 15. While a snapshot of fjall's is open it keeps every later version of its tree, and so each table that compaction has ever written. A frozen view now holds only its own
version (`crates/kv/src/disk/frozen.rs`), through functions that `lsm-tree` exports but does not document. The store then peaked at 2.3 GB.

## On real processes

One run each, on a machine with two to three times as much work as cores. Before is a release build of `62114e1`, and after is a debug build. 14,000 calls a second were offered, which is 8 MB/s of log.

| One shard of 700 MB, cut for 45 s | Calls a second | Pulls | Caught up after | Largest log | Largest store |
|---|---|---|---|---|---|
| Before | 11,200 | 18 | not in 370 s | 1.4 GB | 15.9 GB |
| `log_size` of 256 MiB, with fjall's snapshot | 12,600 | 1 | 284 s | 2.1 GB | 11.3 GB |
| `log_size` of 256 MiB | 7,400 | 1 | 278 s | 0.6 GB | 2.3 GB |
| The default | 8,400 | 0 | 32 s | 0.3 GB | 1.6 GB |

The first two ran on a disk and the others on tmpfs. None had the larger batches yet.

| A voter of three away for 3 minutes, 8 shards, all 14,000 calls served | Snapshots | Healthy after |
|---|---|---|
| Before | 7 | 3 s |
| With batches of 64 | 0 | not in 200 s |
| With batches of 512 | 0 | 107 s |

**The old code was faster there**, since its shards were tiny: the whole store was about 200 MB, against 1.5 GB of log. With the target's 8 million files a shard it is the other way round. A leader could send whichever is smaller, but it does not know the size of a
group's state. A node with 1.5 GB of log took 3 s to start.

## What is left

- Only the leader's log grows for a snapshot. If it dies when more than `log_size` has been written since, the follower needs another.
