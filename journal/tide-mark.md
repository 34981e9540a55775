# The tide mark is recomputed, above a stored floor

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

We chose the third. On its own it can fall only if the region is cut off, every process restarts, one replica comes back
with an old (not empty) disk and another was lagging. New clients then see a slightly older consistent tree; a
client that has seen more is told to retry, since it sends its own time with every read.

## Storing none of it was wrong

We had called that fall too rare to matter. An audit then produced it at will, by restarting a cut-off region with two old
disks and one good one: a file that had been closed there was "not found". Seed 138087 did it with no old disk at all, by
replacing one learner, losing a second, and restarting the rest.

So each learner now also stores, at most five times a second and on no request's path, the time up to which writes have been
answered, and a region that restarts does not read below the highest of those.

## Disks alone were not enough

Two more audits got "not found" from a region in which every learner that answered had an old disk, for a moment even with the
primary in reach. So a learner now does what a voter does ([old-disks](old-disks.md)).

- It keeps its mark beside the high-water mark, in memory that outlives the process, and raises it there before it reports it. That is
  one write of eight bytes to `/dev/shm` for each round of gossip, so at most one in 3 ms, and no sync.
- After a reboot it has no mark, and so neither reads nor gives a lease. It takes one from most of a set, or waits until the region has
  reached a time that the primary gave it after the boot. Only after two seconds without an answer from there does it go by the disks,
  and then it must have heard from a whole set.

We thought of taking the mark from any one node that has one. But that node may have been paused while the other two answered a write,
and if one of those then dies and the other reboots with an old disk, nobody who is heard knows of it. The price of refusing that: a
region that is cut off, with one learner dead and another rebooted, says "retry" until one of the two is mended or an operator vouches.

A later audit rebooted such a region with two old disks and an empty one, and got "not found": the empty node had counted as heard. Two old disks and
an empty one look exactly like two whole disks and an empty one, so reads cannot go on in the one case and not in the other. Both now say "retry"
until the primary is back or an operator vouches, and so does a third disk that knows that it is damaged.

What is left cannot be told from a power cut: the primary is silent, and every node that knew of a write has rebooted with a disk that
does not show it, [nor do the storage nodes'](bugs/886-a-rollback-without-witnesses.md). (A disk shows it within 200 ms, or at once if most of the set's disks are current. Storage nodes that are up [store it before the write is answered](bugs/881-the-last-second-of-a-region.md), and otherwise [most of every set do](bugs/993-one-old-disk-and-one-that-lags.md).) `simulated/old_regions.rs` has the rest.

## Visible to the whole region

Holding a write's answer until *this* node's mark has passed it is not enough: the next reader may ask another
node. Two thirds of all reads happen outside the primary, so we did not want them to take a round trip to a
majority, as reads in the primary do.

**First try, which was wrong.** Nodes told each other the mark they knew, and the answer waited until every node
heard in the last 400 ms knew it; a new client started from the highest mark among most of one set. The simulator
found two faults in that (seed 3517 is one). A learner that is paused or cut off is not waited for, and goes on
giving its old mark to the clients it has, so a mount can miss a file that the mount next to it has closed. And a
learner that can send but not hear is waited for without end, so no write in its region is answered.

**Now: a lease.** A learner reads only while most of its set have echoed a message that it sent in the last
400 ms, and an echo comes with the echoing node's mark. A write is answered once most of each set say that they,
and all who may hold a lease from them, know a mark beyond it. Reads still take no round trip. It costs one more
round of gossip on each write, a wait of up to 500 ms for writes when a learner dies, and that a learner which
hears neither of its two peers stops serving the latest state. Only this freshness rests on clocks, and only on
monotonic ones.

A recovered mark may rest on a replica that was only counted as ahead, so a write also waits until most replicas have
really reached it ([simulator-bugs](simulator-bugs.md), 14).

A node reports one safe time, the lowest over its shards, and not one for each shard. All members of a set hold
the same shards, so little is lost.

A cut can leave one learner behind the mark for as long as it lasts. That learner used to keep each read for 50 ms before it sent the
client on. It now does so only while it hears the shard's leader. We saw this once the scenario that cuts during a move had been given
slow disks, because by chance alone its 16 seeds had stopped catching `MarkPastIntent`. Now 4 of them do.

That left the first moments of a cut, in which the learner still knows its leader. A change elsewhere shifted a seed's timing, and a read took 64 ms. A read that the mark
covers is now kept for 5 ms, since most of the set can answer it.

## Intents are postdated

An intent held the mark at the time when it was logged, so a write from another region waited until every older transaction had voted, been decided
and settled. That is four round trips inside the primary, of the slowest of them, where the seal that it needs anyway takes one. On
[real machines](measurements/scaling.md) such writes took 130 to 200 ms more than the round trip between the regions.

Only the last of these was built. What is said of the others is reasoning.

1. **Pass an intent that the coordinator's sealed time shows to be undecided.** It saves the voting. But only one set holds the coordinator, so the others would
   need lists of transactions by gossip, and would have to store them, or the mark would fall in a restart. And a decision that is missing there may just have been finished.
2. **Have the coordinator log "not decided yet" on the shard.** It saves the same, and is stored for free, but costs up to half as many entries again.
3. **Pass every intent, and let a read that meets one ask the region's replica of the coordinator.** This saves everything. But decisions would have to be kept through a
   cut, reads would have to lay them over the shard's state, and each listing of a busy directory would cost a call to one set.
4. **Promise in the prepare that the commit time will be later than some time ahead.** It saves the voting, and costs no message.

**Why P7 holds.** The mark needs one thing of an intent: a time that its commit is sure to be after. The shard logs the promised time with the intent and gives it as its vote, and a
decision is later than all its votes, as it always was. The shard asserts that when it settles. So no clock and no forecast is trusted, and whatever survives of an intent survives of its promise.
Reads of the latest state still go by when the intent was logged, since the coordinator's time can be past the promise while an idle shard's is not. That mistake is planted as
`ReadPastPostdatedIntent`, and seed 15 caught it when this was written.

A transaction whose votes come early waits for the clock. Deciding at once would be correct too, but each such decision would push every clock ahead for good.
That also rules out promising the time of the settle.

### Measured

Two sets of three in each region, on one machine. A patch that was not kept delayed every frame at random, which made a round trip inside a region 6 ms. The load had the writes of
`main.toml` at 300,000 a second, and few reads. One run each, of 4 s; medians and slowest 1% in ms.

| The promise | intents hold safe time back by | `remove` from west | `move` from west | `move` in the primary |
|---|---|---|---|---|
| none | 17 | 126 / 142 | 142 / 158 | 28 / 49 |
| **the median of the last 32 votings** | 8 | 117 / 131 | 133 / 151 | 29 / 50 |
| their third quartile | 7 | 116 / 131 | 135 / 150 | 31 / 53 |
| their ninth decile | 6 | 115 / 129 | 135 / 150 | 32 / 54 |

With the [older waves](logging-only-decisions.md) and no promise it was 20, and a `remove` took 130 / 146. What is left beyond the 60 ms between the regions is mostly not intents:
20 ms pass until every shard is sealed and a learner has that on its disk, and 19 in the five hops of [gossip](gossip.md). It has not been run on separate machines.

With no delay added, intents held safe time back by 0.3 ms, and the promise only cost a move 0.1 to 0.7 ms in waiting for a timer. So none is made for less than 2 ms.
