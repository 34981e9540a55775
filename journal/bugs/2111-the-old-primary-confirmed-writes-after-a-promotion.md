# 2111: the old primary confirmed writes after a promotion

**Found by.** The review of f470ff93.

**Showed.** With three regions, a `put` in the cut-off east exited with 0 twenty seconds after `promote` had returned. The rejoin gave that file up.

**Cause.** Nothing but news of the promotion stopped a primary, and a cut keeps news out.

**Still open.** The attempt below is in the history, up to f33f15d5. It was taken out again, since it had not passed the simulator.

**The attempt.** A lease (`metadata/src/primary_lease.rs`). Each node of the primary asks the first replica set of each other region every 3 s, and a majority of a set renews it for 30 s. It takes (regions - 1) / 2 regions, so that any majority of regions without the primary includes one. A node looks at the lease before it logs a write, and again before it answers. A node that a promotion has fenced grants no more, and reports how long its last grant lasts; one that has just started counts from its start. `promote` waits that out after the nodes have accepted the new epoch, and before it tells any that it was chosen. A node that restarts in a cut takes what its neighbours have left. `admin go-alone` lets a lone primary go on until its next renewal.

**Options that lost.** The first version, 03870421, waited before the fence and again under it. That let a returning primary go on, but could wait twice, and three of the simulator's traps, which kill the command after 3 s, no longer got as far as an accepted epoch. The others were not built. The reports that other regions already send to the primary cannot serve as renewals, since a lease must count from when its holder asked. Keeping the operator's word in the map would outlast restarts, but could not be given before `finalize`, and would be forgotten there. Waiting after the new epoch has begun would cost the survivors no time, but both primaries would confirm writes meanwhile.

**Cost.** A primary of three regions that reaches neither of the others refuses writes after 24 to 30 s, until one is back or an operator steps in. A promotion within 33 s of the loss waits for the rest. Writes of the lease's last term are still confirmed and then given up. There is no lease with two regions, nor against a primary that a region given up with it goes on renewing. A node of 0.2.0 counts as granting, and `promote` cannot wait for it.

**What was seen.** With the first version the script passed, and so did three new tests in the simulator's `primary_changes/lease.rs`. Six older tests failed:

- The three traps above. The second version is meant to mend those, and was never run.
- `an_old_primary_that_ran_on_and_rebooted…` needs the old primary to confirm a write after the promotion, which is this bug. It has to say `go-alone` first.
- `catches_mark_past_intent`: its planted bug keeps a cut up for 30 s, and a move in the primary then ends as unknown.
- `the_primary_goes_round_all_regions…` had a call of 3.05 s against a limit of 3. Its trace shows no wait for the lease. The new schedule met a catch-up that [2013](2013-an-idle-client-skipped-its-catch-up.md) had added after an answer from the new primary, where none is needed.

**Test.** `tests/bugs/old-primary-confirms-writes-after-a-promotion.py`, and `old-primary-of-two-regions-confirms-writes-after-a-promotion.py` for what no lease would mend.
