# The tide mark is recomputed, not stored

Reasoning, checked by the simulator's scenarios for regions.

## The problem

The mark must not fall when every process in a cut-off region restarts, and a file that one process has closed
must be visible to the next process that starts in that region, whichever node it asks.

## Options

1. **Store it**, as the design said. A node must then sync each new mark before it announces it: one more fsync
   on the path of every write from that region, a hundred a second on every node. It still can fall, if the one
   node that had stored the newest value is lost, unless readers wait for a third round of messages.
2. **Recompute it** from safe times, which survive a power cut anyway. Done naively that falls: with replicas at
   100, 100 and 90 and one of the first two lost, the majority is at 90.
3. Recompute it, **counting a missing or empty replica as ahead**. Most of the set had reached the old mark, so
   one of any majority still has.

We chose the third. It can fall only if the region is cut off, every process restarts, one replica comes back
with an old (not empty) disk and another was lagging. New clients then see a slightly older consistent tree; a
client that has seen more is told to retry, since it sends its own time with every read.

## Visible to the whole region

Holding a write's answer until *this* node's mark has passed it is not enough: the next process may ask another
node. So nodes also tell each other the mark they know, and the answer waits until every node that is alive, and
most of each set, know it. A new client starts from the highest mark among most of one set. Reads themselves need
no coordination at all, which matters because two thirds of all reads happen outside the primary.

A node reports one safe time, the lowest over its shards, and not one for each shard. All members of a set hold
the same shards, so little is lost, and a report is sixteen bytes.
