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

## Asks that name no group, and rounds that overlap

That design still took every reader through one task, and named each reader's group in an ask. The confirmer alone was 0.8 of the 5.3 cores that
lookups took. And a reader who came during a round waited for its end before its own began.

Now an answer has the stances that changed since the last one, and the asker keeps a mirror of each peer's. A reader joins those who wait for the
same peers, and draws its conclusion on its own thread. If the preferred peer has an ask open, a free one is asked. The argument for safety is as it was.

Five voters on 10 cores, built without LTO, on a machine whose other cores were building. Runs of 0.8 s, leaving out the first on each cluster:

| | `lookup` a second | servers' µs each | one client, 64 in flight | 2,000 clients, one call each | one call alone |
|---|---|---|---|---|---|
| before (`2ceb71a`) | 600,000; 614,000 | 10.4; 11.1 | 109,000; 103,000 | 329,000 | 0.30; 0.27 ms |
| mirrors, with [lone frames sent at once](threads-and-memory.md#where-a-lookups-time-goes) | 813,000; 912,000 | 8.8; 7.6 | 134,000; 132,000 | 442,000 | 0.29; 0.30 ms |

In `main.toml` at 220,000 a second the median `stat` in the primary fell from 2.2 and 2.7 ms to 1.9 and 1.8, of which about 1 ms is the load's
timer. The nodes' CPU did not change, and the slowest 1% not clearly.

## What was only reasoned about

- **Waiting for the longest log to be applied**, with no leader at all. It is simpler, but a read would wait for any write in flight on its
  shard, and so for the slowest fsyncs. We estimated a tenth of reads at full load.
- **Looking the name up while the round is in flight.** It is linearizable if the round then asks for no later index. But the ask leaves only when the
  connection's task gives way, so the lookups would delay it, and they are about an eighth of a batch's time.
- **Leases**, under which a follower reads with no round. Every write would wait for every voter, and a machine whose monotonic
  clock stood still while it was suspended would give a wrong answer. We did not want that at any price.

## A wrong guess

We first asked every voter because under a mixed load each leads some shard of every batch, so all would be asked anyway. That is
so only if the leader is needed, and for a shard with no write in flight it is not.
