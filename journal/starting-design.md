# The design that we started from

We began with a written design, a reading of TernFS, and other people's measurements of libraries.
Nothing in this file was measured by us. It records what we took on trust, so that the other files can
say where that turned out right or wrong.

## Taken over

| Decision | The reason we were given |
|---|---|
| 256 shards, a directory pinned to one | It works for TernFS at this scale. A listing and a rename stay on one shard. |
| Files invisible until closed; spans in Reed-Solomon blocks on simple storage nodes | The same. Write-once files need no coherence for their bytes. |
| Many Raft groups in a process, one log and one fsync | TernFS runs a process and a log for each replica: 1,307 processes and 18 GiB when idle. |
| Elections, not failover by hand | A leader's death must cost under 1.5 s. |
| A restarted voter is unproven | An old disk cannot be told from a crash by looking at it. |
| Two-phase commit through one coordinator, locking names | TernFS locks both directories and takes five steps in a row: 190 moves/s into one directory. |
| Cached paths, checked by the last shard | A walk sends every call to the root's shard; a cache with a timeout is not linearizable. |
| Outcomes stored with their effects | Retries across a failover must not apply twice. |
| Other regions read at one time, the tide mark | In a model of 3,000 runs, reading each shard's newest state broke the tree in all of them. |
| Spans name a volume, not disks | Repair and copying then touch no file's metadata. |
| Blocks are erased only on a logged decision | The data-loss reports against JuiceFS and SeaweedFS came from clean-up code. |

## Libraries, and the figures we were told

| For | Library | Told |
|---|---|---|
| Consensus | `raft` 0.7 | 300–600k commits per CPU-second over 256 groups, against 4–66k for `openraft`. Both of its read modes can return stale data. |
| Log | `raft-engine` 0.4 | 316k synced entries/s if one thread batches all groups. A flipped bit can silently cut the log short. |
| State | `fjall` 3 | 100k gets/s a core, checksummed; stalls of up to 3 s. RocksDB stalls 0.6 s and takes 42 CPU-minutes to build. |
| Erasure code | `rusty_erasure` | 20–70 GB/s, the same parity as ISA-L. |
| Requests | our own frames on `tokio` and `rustls` | 1.6M/s a core pipelined, against 37–95k for `tonic`. |
| Mount | `fuser` | Ten times the lookups of `fuse3`. |

## What we saw in TernFS's coordinator

We read it before writing ours. It keeps a queue of transactions for each directory, and one runs when it
is at the head of all of its queues: fair, and free of deadlock. We kept that property, with names in place
of directories. It runs directory moves one at a time, since the check for cycles happens at the start and
must stay true. Each kind of operation is its own state machine with its own rollback steps. Those two we
set out to avoid: see [deciding-with-all-the-facts](deciding-with-all-the-facts.md).
