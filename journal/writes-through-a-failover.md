# A crowd's writes through a failover

## The problem

At ec2acdd3 the north's writes were answered 317 ms after a voter was paused, and waited up to 387 when a voter got its groups back. The goal is 250 ms beyond the usual.
A learner heard of the election half a round trip late, and only then sent the write again.

## The limit

The north is 100 ms away. A write that leaves just too late to be answered has spent 70 ms when its leader stops. A paused leader is replaced after 160 ms, and a killed one after about 40.
Then come a round, a seal, the way back and the tide mark, which are about 90. So the worst write takes at least 320 ms after a pause, and 200 after a kill.

## The changes

1. **Any voter takes a write if it is asked to**, holds it for up to 250 ms while there is no leader, and passes it on once.
2. **A learner hedges** a write from its [write port](write-port.md). If the connection to the leader breaks, or the write is 20 ms late and the leader then answers nothing for 40, another voter gets a copy.
   We assumed that an overloaded leader still answers others, so that load brings no copies. [That was wrong](#on-84-machines-writes-collapsed). With two copies out, a failure is passed on only if neither may have been applied.
3. **A new leader feeds its learners on a guess.** It used to learn where a learner's log ends only from the rejection of its first append, a round trip later, and the region's tide mark stood still meanwhile.
   The last leader's heartbeats say what all followers hold. Voters now keep the entries after that in memory, up to 256, and a new leader sends them with each round until the learner answers.

The longest write of 120 clients in the north, in the simulator, where a write usually takes up to 165 ms. One seed each, and other work was merged between the rows. None of this was measured on real processes.

| | Leader paused | Killed |
|---|---|---|
| 1, and a hedge only on silence | 410 | 379 |
| and a hedge at once on a broken connection | 396 | 285 |
| and the guess, as first written | 406 | 378 |
| and a hedge at once to a leader that has long owed an answer | 405 | 287 |
| and learners that take the guess | **329** | **281** |

The third row's 378 shows how much the seed's timing decides while the mark waits for a round trip.

## What failed

- **A voter that passed on every write from afar.** With the leader alone cut off from the west, the write was applied by way of another voter, and the west could never show it. A refusal had become an unknown outcome, and
  `one_route.rs` caught that. So a learner asks only for a crowd's writes, and only while it hears the leader.
- **We blamed the routing for the pause's 400 ms**, and tuned the hedge twice. A list of when each write ended showed that nearly all ended in the same few milliseconds, whenever they had begun. They were waiting for the mark.
- **The guess did nothing at first**, for two reasons. A new leader evicted the entries before any follower had answered. And Raft drops an append that begins among the committed entries, which a guess that is a round trip old does.
  A learner now cuts off what it has committed, after the check for divergence has compared those entries.

The guess shifted the timing of a test that moves the primary, and one write took 3.07 s against its limit of 3. That client had paused for 280 ms just after it was told who leads. A first hint is now followed at once.

## On 84 machines writes collapsed

With changes 1 and 2, the write port and [the gate's line](write-gate.md), at d3637114, 1,000,000 calls a second got 9,100 of their 13,050 writes done, and moves took 2 to 8 s. f1cd14a7 had carried 26,000.
Voters got 1.3 `Mutate` calls for each write at 500,000 a second and 1.65 at 1,000,000, where they had got 1.0. Passing on explains 1.22. A learner got 3.8 times as many.

We had blamed the hedge first. Each machine's counts, five seconds at a time, show this order:

1. **[The first set was full](the-first-set.md)** from the first second, and took 400 to 700 ms for a write. So the tide mark was as late.
2. **The gate counted the wait for the mark.** Its limit is what a period of 660 ms has finished. If a write takes longer for any reason, each period finishes less than the last, down to the floor of 128.
   A learner of an idle set, with two idle cores, deferred 145 of its 193 calls a second.
3. **An open write was probed 21 times a second.** A learner of the first set took in 59,000 datagrams a second, for 34,000 reads and 2,300 writes.
4. **Hedges and deferrals** added calls at the set that was full.

The limit is one call for each write at each node on its way, however slow. `simulated/slow_writes.rs` has four sets, a leader that stands still for 70 ms in every 200, and a learner of another set whose syncs take 350 ms. A crowd afar makes 3,000 writes in 6 s. One seed:

| | Calls at the voters | At the learners | The longest write |
|---|---|---|---|
| Before | 3,780 | 6,032 | 4.5 s |
| Only: a needless copy is a debt | 3,084 | 6,033 | 4.5 s |
| Only: a write leaves the gate when its leader has answered | 3,518 | 3,000 | 1.2 s |
| Only: the gate's limit fades, and does not drop | 3,692 | 7,532 | 3.7 s |
| All three | **3,080** | **3,000** | **1.2 s** |

- **The debt.** A copy that turns out needless costs its leader 64 answers. Until it has given those, its writes are hedged only once it has been replaced, which costs a pause about one round trip more.
  A budget that is saved up would have to hold all open writes, since a leader that has stopped needs a copy of each. Hedging only after a change of leader would take 420 ms by our count, against the test's 400.
  A copy that the other voter drops unless the leader has changed would halve the cost, and not bound it. We built neither.
- **The gate** still counts a write that is 1.5 s ahead of the mark, so a region that has stopped defers writes and does not leave them all unknown.
- **The fading limit** is for a leader that stalls. With syncs of 700 ms for one second, the longest write took 1.66 s with it and 2.26 without, for 3,976 calls against 3,859. That stall also shows the debt's limit: one volley, of 330 copies.
- **Probes** are half of a write's age apart, and stop while its node is crowded. A write of one second sends 11, where it sent 21.
- **The repeat of a write that has no time left** waits a second in the gate's line. It had been deferred at once, so at a gate that stayed full its outcome stayed unknown.

A leader that takes longer than the gate's period for reasons other than writes, such as a flood of reads, still has its writes cut. A gate cannot tell that from a flood of writes.

## Left

A client that writes alone, or all the time, is not hedged, and is told of the leader as before. Half of the pause's 329 ms is the time that it takes to replace the leader.
