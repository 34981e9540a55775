# Failover under load

## The problem

With a leader killed or paused at 70% of the peak, no call may wait over 1 s, and throughput must be back within 3 s. The worst case is
a write from the north, 100 ms away, whose leader goes just before the answer. `scripts/bench BINARY failover` takes away the node that
leads the coordinator and a third of the shards, and brings it back.

## Where the time goes

The voters stand 300 to 400 ms after the node went, and the election takes a few more. The write had used up to 120 ms before that, and
needs as much again. The rest is lost in finding out. After a `kill`, the forwarding node went from the dead leader to a voter that
pointed back at it, a round trip each time, and the client then paused for a quarter of its wait so far.

Now the forwarder waits until its own replica hears of a new leader, but no longer than it would for a silent node. The pause is an eighth.

| Longest wait in ms, at 90,000 to 98,000 a second on 16 cores of a busy machine | east | west | north |
|---|---|---|---|
| `SIGKILL`, before, two runs | 460, 462 | 598, 672 | 660, 833 |
| `SIGKILL`, after | 401 | 580 | 702 |
| `SIGSTOP`, before, two runs | 553, 457 | 730, 646 | 802, 780 |
| `SIGSTOP`, after | 444 | 673 | 740 |
| `SIGKILL`, after, at 208,000 and 216,000 on a quiet machine | 415, 423 | 593, 605 | 717, 732 |
| `SIGSTOP`, likewise | 465, 424 | 710, 676 | 789, 741 |

The last two rows are 70% of the peak on 16 + 12 cores, with 100,000 files; the others have 50,000.
These are too few runs to prove the gain. No run had an error, or a second below 90% of the rate. When the node came back, after 3 to
15 s, the longest wait was 355 ms: a write from the north that meets a hand-over takes another round trip.

## What we did not do

- **Shorten the 400 ms of silence.** A busy machine stalls a process for a good part of that, and an election costs more than it saves.
- **Stand at once when a connection is refused.** That helps only after a `kill`, and the bound must hold for a pause or a dead machine too.

## A second, quicker failure detector

The bound became 250 ms in the primary, and that and two round trips elsewhere. So both things that we had refused are now built, with guards against what made us refuse them (`consensus/node/suspicion.rs`).

| Option | |
|---|---|
| Shorter pulses | Not built. Every timer counts them, and an earlier trial at 15 ms doubled the cost of idle nodes. |
| A shorter silence for every purpose | Not built. A leader whose two followers stall would step down, and learners' links would flap. |
| **A detector of its own, which only starts elections** | Ticks of 10 ms, between voters, and only for 800 ms after a command was logged. An idle cluster sends nothing more, and still takes 400 ms. |

A voter is a suspect after 150 ms of silence in which it was asked for a sign of life, or after 30 ms if its connection has closed. Three things keep a loaded machine steady. The pre-vote needs most voters to suspect it.
Patience is four times the node's own longest stall of the last 5 s. And once a suspect has spoken again within 400 ms, silence is no ground for 30 s.

The election alone would have gained little:

- Voters come to suspect a moment apart, and a refused pre-vote cost 150 ms. It is now repeated at each tick. A voter whose log is longer than the candidate's no longer waits out that one's turn.
- Forwarders and the coordinator waited 500 ms for a paused leader. They now give it up when their own replica names another, and a forwarded write goes there under the same id.
- A dead learner held up its region's writes for its lease of 500 ms. While the mark rises briskly a learner now asks for half of that. The holder chooses, so both ends agree on each lease's length, and a slow or idle node keeps the long one.

`scripts/bench-crowd --fault` at 20,000 a second from 1,500 clients, six cores for the servers, no LTO, compilers on the machine's other cores. **One run each, and not at 70% of the full crowd's peak.** No call failed.
The client was still the old one, which takes 300 ms to leave a paused node.

| Longest wait in any region, ms | Before | After | After its return |
|---|---|---|---|
| The coordinator's leader is killed | 912 | 269 | 275 |
| It is paused | | 399 | 374 |
| A learner in the west is killed | | 260 | 194 |
| It is paused | 573 | 394 | 172 |

Later, on cores that a build and tests had overloaded, the longest wait of a run with a kill was 1,929 ms before and 1,560 after.

**What it broke.** More envelopes changed one test's luck, and so showed [bug 1550](bugs/1550-leaders-went-round-when-every-disk-was-slow.md). And in the simulator's two scenarios of an old disk, the save during the cut now ends before
the old leader has stepped down. With `VoteWhileUnproven` planted, that leader logged the copy of the save that the cut had held up, so the bug showed as replicas that differ, and not as the lost file that the test demands. The real code passed.
Each scenario now runs twice: with a cut that lasts a second longer and the old demand, and as it was, where any violation counts as catching the bug.

## The servers' share, in the whole crowd

With 40,000 clients the longest wait was 499 ms after a kill, 691 after a pause, and 1,558 when the paused node woke. With 3,000 clients and 1,500 writes a second, one run gave 604 ms for the pause, and only 269 for the waking.
So these causes come from reading the code. The scenarios in `consensus/src/tests/rounds.rs` show each in virtual time.

- **Learners always lack the old leader's last round**, so they reject the new leader's first append. Raft then sent one append and waited for its answer, just when the repeated writes from afar were being committed.
  The rejection names the learner's last entry, and if the leader has the same entry their logs match up to there. So the leader now goes on at once, which saves one round trip. Voters are probed as before.
  *Our first attempt gained nothing:* the next pulse had repeated the first append, and its rejection brought the probing back. A learner is no longer nudged in a reign's first 200 ms.
- **Lag was judged for each group.** Seven seconds away leave a node some 150 entries behind in each of 256 groups, which is a second of work, and far below the limit of 1,024 in any one. So it offered to lead, and
  its readers waited for up to 800 ms. The lags are now added up. Above 1,024 the node is handed nothing, and above 4,096 its lagging replicas send readers elsewhere.

Three runs each in turn, with a paused leader, 2,000 clients and 2,100 writes a second on seven cores of a busy machine. No call failed. The newer build had other changes too, to the client among them.
**The pause is not shown to cost less**, and the goal for the north, of 450 ms, is missed.

| Longest wait in any region, ms | Before | After |
|---|---|---|
| During the pause | 978, 432, 501 | 802, 518, 543 |
| After the waking | 831, 445, 539 | 541, 422, 407 |

**Not changed.** Patience is four times a voter's own longest stall, so on a machine with stalls of 100 ms a paused leader still takes 400 ms to replace. Twice the stall would break the rule that voters who stall for 100 ms bear
with a leader that stalls for 250. A write from afar that meets the hand-over to a returning node still takes a second round trip.
