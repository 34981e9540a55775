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
   An overloaded leader still answers others, so load brings no copies. With two copies out, a failure is passed on only if neither may have been applied.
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

## Left

A client that writes alone, or all the time, is not hedged, and is told of the leader as before. Half of the pause's 329 ms is the time that it takes to replace the leader.
