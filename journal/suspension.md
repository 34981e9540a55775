# One voter dead, and another rebooted

> Suspension was deleted, and storage nodes no longer witness voters: see [the durable mark](durable-mark.md). The files and tests named here are in 06cc586.

The rules are in `crates/consensus/src/replica/suspension.rs`.

## The problem

Of voters A, B and C, C is dead and B reboots. B [cannot tell its disk from an old one](old-disks.md), and may have forgotten an entry that only it and C had. So it waited for C, however long that had been dead,
and the primary stopped with a majority running. A machine is often dead for days, and the others are rebooted for ordinary reasons.

A knows that C has been silent. But silence proves nothing: B and C may have gone on without A. It takes a decision, made while A and B both work, that C is in no quorum.

| Option | Against it |
|---|---|
| Make C a learner | Raft's quorum then follows the smaller set. That is no majority of an even set. If A is then lost, B can never be elected without editing the configuration by force. And a change takes effect only when the leader applies it, so it takes a second entry to know that it has. |
| Replace C automatically | There is usually no spare machine. |
| **Keep C a voter, and do not count it** | Our own rules beside Raft's. But they only ever refuse a quorum that Raft would take, so they cannot break its guarantees. |

## Why it is safe

A leader logs *suspend C* once C has been out of touch for 40 s and a majority without it is ready, and *reinstate C* once C has caught up and is proven. The placement has room for one suspended node.
A replica stops counting C when the first entry is in its log, and counts it again when it has applied the second.

A survey leaves C out if some voter has applied the suspension, and none of the voters that it asks has a reinstatement in its log. It asks all the others, and [witnesses](bugs/880-witnesses-of-a-replica-set.md) can make it ask C too. As ever, it assumes that each quorum has a voter that has lost nothing.

1. **The reinstatement is not committed.** Whoever commits it has not applied it, and so uses a majority without C. One of those has lost nothing, is asked, and would have shown it.
2. **Every committed entry is on a majority without C.** Committed entries form one log. Whoever committed the suspension or a later entry had the suspension in its log, and by 1 had not applied a reinstatement.
   Those majorities hold all earlier entries too. So the best log that the survey hears has them all.
3. **No term was won that the survey does not hear of.** A candidate without the suspension needs the vote of a voter that committed it, and can have had that only before, in no later term. A candidate
   with it is not C and does not count C, so its majority has a voter that is asked. B therefore cannot vote or lead twice in a term.
4. **No seal is forgotten.** C's support does not count either, so a majority without it has the sealed time in its clocks.

Reads need no rule. Any majority meets a majority without C, so C and one other voter go on answering them.

C cannot stand for election. If its log were the best, it would be a floor that no candidate reaches. So it is sent only committed entries.

## What it costs

Suppose A fails while C is suspended, and then C returns. B and C are a majority, and B has everything, but they do not write. Before, they did.

No rule among the voters can allow both. If B and C went on, then C went away, B came back with a disk from before, and A returned, A and B would see exactly what they see after an innocent reboot. One old disk would lose writes,
which P6 forbids. We chose the case that takes two failures in a certain order over the one that takes a reboot. `vouch` makes B count C, and then reinstate it at once. It first tells the storage nodes, so that no later survey relies on that suspension.

A node that is only cut off from the leader is suspended too. A node that is back says that it has caught up only once it is reinstated, so a rolling restart waits for that.

Two voters of three that are both rolled back to a time of suspension, and rebooted, serve that past unless a witness knows better. Before, they would have waited for the third. That is beyond P1.

## How we know

- `consensus`: the scenarios in `tests/suspension.rs`, and the random faults with suspension after 50 ms.
  We broke eight rules one at a time. The scenarios caught five, and two more got scenarios. The eighth, that C's acknowledgements do not count, is implied by its being sent only committed entries.
- The simulator: `simulated/suspension.rs`, with the real 40 s and with 100 ms under random faults.
- Real processes: `metadata_faults.rs` kills one node, waits for the suspension, reboots one and then both of the others, and goes through the case above.

The 40 s were first counted in pulses, which a busy node skips. In an audit on an overloaded machine, a voter that had been dead for 63 s was not suspended yet, and the next reboot
stopped the primary. They are now counted by the monotonic clock, less the node's own pauses, and [across restarts](bugs/516-a-restart-put-off-the-suspension.md).

We first gave the simulator's ordinary seeds a delay of 0.5 to 16 s. Seeds 343, 558 and 1545 then stopped for good: each destroys a voter just after another has been away for longer than that. That is the cost above, and the
simulator has no operator, so those seeds keep the real 40 s.

Of the first 2,000 seeds of the random faults in `consensus`, one failed: 758, in which a group waited for an operator. Nobody was suspended then. The test had emptied or rolled back a second voter of three while the first still lacked
entries, because it takes a node for recovered once it has *applied* as much as any other that runs. Waiting is right there. The test now takes a node for recovered only when it says that it has caught up, which includes reaching its floor, and seed 758 passes.
