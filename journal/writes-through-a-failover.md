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
   We assumed that an overloaded leader still answers others, so that load brings no copies. [That is probably wrong](#on-84-machines-writes-collapsed). With two copies out, a failure is passed on only if neither may have been applied.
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
Voters got 1.3 `Mutate` calls for each write at 500,000 a second and 1.65 at 1,000,000, where they had got 1.0. A learner got 3.8 times as many. **This is not mended, and is [bug 4440](bugs/4440-a-quiet-leader-is-sent-writes-twice.md). All that follows is by reading, and no run has told the causes apart.**

| Change | Can it multiply writes when leaders are merely slow? |
|---|---|
| Passing on | By a fixed part only. A third of the writes begin in the primary, and two in three of those at a voter that does not lead. That makes 1.22 calls a write, and no more log entries |
| **The hedge** | **Yes, and it has no budget.** In the first run on those machines a write spent 45 to 90 ms at a voter, so nearly all are "late" by 20 ms. A leader answers in bursts, and one with real syncs or half of its cores is easily quiet for 40 ms between two. Then *all* of a learner's open writes to it are hedged. Each copy is two more calls at voters and passes no gate, and the other voter takes it to the same slow leader, which works on it again. So slowness brings copies, and copies slowness. 1.3 and 1.65 would mean that 4% and 21% were hedged |
| **The gate** | **It multiplies a learner's calls, which the hedge cannot**, since each deferral is a call. Our local flood had 3.8 calls a write too. A far write counts as open while it waits for the tide mark, which the slowest machine of any set holds up. Once that takes over 600 ms the limit falls toward 128, though no leader is full. 36 nodes with 128 open for 0.5 s each finish 9,200 a second, which is near what was seen. That rule is old. But saves have lost their double room, and a publish's turn takes a place for 100 ms more |
| The client's repeats | Yes. A write that is unanswered for 1.25 s, or whose node fails a probe that another answers, is sent again over a connection |

b4b2791b changes only the last row, and little: a client with 25 calls a second earns a hedge in 1.3 s. It does not touch the learner's hedge or the gate.

What to try, in this order:

1. **Hedge only on a broken connection, or once the learner's own replica names another leader.** That is, remove `until_quiet` and the short silence from `hedged` in `metadata/src/writes/route.rs`. A slow leader then gets no copies.
   A pause will cost more, perhaps over its test's bound. If so, hedge with a copy that the other voter *drops* unless the leader has changed, and within a budget.
2. **Give a far write's place at the gate back when the leader has answered**, before the wait for the mark.
3. Count hedges and deferrals apart in the metrics. And test a crowd whose leader is slow, asserting the calls for each write: only a dead and a paused leader were tested, which is how this was missed.

## Left

A client that writes alone, or all the time, is not hedged, and is told of the leader as before. Half of the pause's 329 ms is the time that it takes to replace the leader.
