# Confirming reads

A read in the primary must be linearizable, and we want no clock to decide that. So each read needs word from a majority.

## The problem

The first version confirmed each group on its own, inside the driver ([multi-raft-host](multi-raft-host.md)). With 256 groups a
group's batch was one reader, so each read cost a round, several messages and three allocations, all on the one task that also
applies entries. At the [baseline](baseline.md) a lookup cost the servers 30 µs, and the slowest 1% of `stat` in the primary was
the first wait bound to go.

## What was tried

Each replica now shows its *standing* in shared memory, and a task beside the driver asks each peer about all groups at once. A peer
answers on the connection's own task. Only one ask is open at a peer, so batches grow with the load and a paused peer holds one call.

Five voters on 9 cores, two turns each, on a machine whose other cores were building:

| | `lookup` a second | servers' cores | µs each | `stat` in the primary at 60,000 `main.toml` calls a second, median and slowest 1% |
|---|---|---|---|---|
| Ask every voter, and go by the leader's commit index | 627,000; 573,000 | 6.7; 6.5 | 10.7; 11.3 | 2.4 and 12.2 ms |
| **Ask a bare majority where their logs end**, and the leader only if that is beyond what is applied | 588,000; 543,000 | 4.8; 4.8 | 8.2; 8.8 | 1.6 and 7.2 ms |

The first is the commit "Confirm reads for a whole node at once, and seal times instead of logging ticks" (0a85006). The second was
5% slower in a closed loop, where a reader now waits for particular peers instead of the quickest, and a quarter cheaper. It also
reads an idle shard while its leader is being replaced. The `stat` figures are single runs.

## What was only reasoned about

- **Waiting for the longest log to be applied**, with no leader at all. It is simpler, but a read would wait for any write in flight on its
  shard, and so for the slowest fsyncs. We estimated a tenth of reads at full load.
- **Leases**, under which a follower reads with no round. Every write would wait for every voter, and a machine whose monotonic
  clock stood still while it was suspended would give a wrong answer. We did not want that at any price.

## A wrong guess

We first asked every voter because under a mixed load each leads some shard of every batch, so all would be asked anyway. That is
so only if the leader is needed, and for a shard with no write in flight it is not.
