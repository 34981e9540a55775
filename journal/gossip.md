# The tide's gossip goes through two hubs

## The problem

Every metadata node outside the primary told every other of each change, at most every 3 ms. With 24 nodes a region that was
the greater part of all packets, at any load. A node also looked at all of its shards whenever it had applied anything.

## Options

1. **Gossip less often.** A write from such a region waits for three rounds, so this trades its wait for packets, and stays square.
2. **Columns:** each node talks to its own set and to its opposite number in the others. Sets of different sizes have no columns, and
   reports must be passed on when a node is dead. A report that is passed on may be older than the boot of whoever gets it, which
   [recovery](tide-mark.md) must never believe.
3. **An elected hub.** Someone has to notice that it is dead, and writes wait meanwhile.
4. **Fixed hubs,** a majority of one set. While all of them are away the mark cannot move anyway, so nothing has to be noticed.

Only the last was built. Reports still go only from their author to their reader, so the rules for the mark are as they were. The
one new thing in a message is the time up to which writes may be answered. A node without a mark still talks with everyone, and each
round also goes to one more node in turn, in case a link to the hubs is broken. A write now waits for five hops instead of three.

The pause between rounds is 3 ms up to 15 nodes, and grows to 20 ms at 100. It is now taken after every look at the shards, not
only after a look that found something. And a node reports its mark to five of the primary's nodes in turn, not to all.

## Measured

72 metadata nodes (three regions of eight sets of three) and 9 storage nodes on 16 cores, over loopback with no delay between
regions, one run each. Packets are those with data, a second, from `ss`. The load was `main.toml` at 12,000 a second.

| | before | after |
|---|---|---|
| packets within the two other regions, idle | 46,500 | 16,600 |
| the same under load | 180,000 | 67,800 |
| packets on connections from those regions to the primary, idle | 12,200 | 5,000 |
| cores of those 48 nodes, idle and under load | 3.4 and 9.5 | 2.3 and 7.8 |
| median `move` from there, less that in the primary | 58 ms | 36 ms |

The machine was full in both runs, more so before, and that is why five hops came out quicker than three. With four sets a region,
and cores to spare, a `move` from another region took 21 ms longer than one in the primary.

## Not measured

By the constants, a hub among 200 nodes sends and gets 10,000 messages a second each, and any other node about 250. A write would
wait up to 100 ms for its five hops, which is too long for the bounds: at that size the hubs need a level between them and the rest.
The primary's nodes still ask each other for seals in all pairs, five times a second.
