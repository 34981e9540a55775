# A lighter first replica set

## The problem

The first set holds the coordinator and the registry, and had as many shards as any other. In [the second run on 84 machines](where-the-time-goes.md), at 1,000,000 calls a second, its three voters were full while nine others had room:

| A voter of | Cores in its runtime | Reads a second | A read took | A write took |
|---|---|---|---|---|
| the first set | 1.6 to 1.7 | 27,000 to 37,000 | 79 to 97 ms | 508 to 871 ms |
| the other three | 0.9 to 1.1 | 22,000 to 28,000 | 8 to 16 ms | 70 to 98 ms |

Every transaction waits for the coordinator, and every write from afar for the tide mark, which waits for every transaction. So one full set made far writes to the three idle ones take 590 to 770 ms.

Besides a quarter of the reads, each of those voters had a third of the transactions, up to 1,400 questions a second about the sites of new files, up to 2,000 for paths, and up to 600 for open volumes.
By chance the set also had the busiest shard. `bench run` stocks one shared directory with four files for each client, so the first 160,000 removes go there.

## The changes

1. **From four sets on, `init` gives the first fewer shards**, as if its two other groups were an eighth of all shards: 40 of 256 among four sets, and 16 among six. In the first run, at 2,000,000 a second, a voter of the first set spent
   about 0.45 cores more in its runtime than one of a plain set, and had 50,000 reads a second for 1.1 cores in its port. That is a third of a set's share, or a twelfth of all. We took an eighth, since all others wait for this set.
   The cost is that reads alone fill the other sets an eighth sooner.
2. **A sample of open volumes judges each disk once.** It looked a disk up three times for each of 256 volumes. In a profile of a voter that was 0.17 cores, for the 150 calls a second that 40,000 clients make when they are not starting.

## Not done

- **A change of the number of sets evens the shares out again.** Each node works the next placement out from the map, so another rule would have two releases disagree about a change that is under way.
- **Moving shards by their load.** It would have helped against the busy shard, but a move copies a shard, and that one was busy for a minute.
- **Answering a far write before the slowest set has reached it.** P7b says that every client in the writer's region then sees it, and a region reads all shards at one time. A mark for each set would show half of a move.
  So the wait stays, and the gate [no longer counts it](writes-through-a-failover.md#on-84-machines-writes-collapsed).

## A starved storage node

In the first run one storage node took 9.7 s for a write, and kept its share. A client leaves a node that stands still, and remembers that for 3 s. But each of 40,000 publishes once in 4 s, so none learns.
Now a disk says in its heartbeat that it is *slow*, for 5 s after a user's write has taken 500 ms. The registry leaves its volumes out of a sample if eight others remain.
A client keeps a sample for 30 s, so the load leaves over that time. With 16 nodes only one volume of 10+4 in eight does without a given node, and next to none without two.
