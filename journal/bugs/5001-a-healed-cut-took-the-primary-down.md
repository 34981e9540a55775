# 5001: a cut of another region healed, and the primary went down with no load

**Found by** the review of b8b6e82a.

**Showed.** 48,000 saves failed in the west during a cut. From 4 s after it had healed, every `mkdir` in the primary failed, for as long as those clients lived. Each save had been given up 35 times, and passed to the primary 19 times (P6b).

**Cause.** A save that is refused has stored its blocks, so its client sends a `GiveUp`, and repeats that until it is answered. Three things made a loop of that:

1. The west's node logged the `GiveUp` in the primary, and then waited until its region had caught up. That wait is meant for a fence, whose caller erases blocks next.
2. Each such wait had the primary confirm all of its groups ([5002](5002-one-readers-syncs-took-the-primary-down.md)). Once those questions queued for a second, all failed.
3. The failure went to the client although the `GiveUp` had been logged. So nothing left the pile, and each client repeated up to 1,024 of them side by side.

**Fix.** Only a fence waits. A client still tries each upload once at once, which is one call for one failed save, but it repeats only eight at a time, and each of those keeps its turn through its pauses.

**Not chosen.** One queue that is worked off in batches. A new upload would wait behind the pause of an old one, up to a minute, and a command that exits waits only a moment.

**Cost.** After an outage a client's longest backlog takes about 20 s from afar, on top of the pause of up to a minute.

**Test.** `saves_that_failed_in_a_cut_are_given_up_a_few_at_a_time_and_once_each_when_it_heals` in the simulator, and the row `healed-cut` of `scripts/bench-trouble`. Without the first change the scenario gives up none after the heal, and without the second it makes 1,000 attempts in the cut for 200 saves. In one run of the row, with clients of 0.3.0, no `mkdir` failed.
