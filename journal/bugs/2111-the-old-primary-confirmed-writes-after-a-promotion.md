# 2111: the old primary confirmed writes after a promotion

**Found by.** The review of f470ff93.

**Showed.** With three regions, a `put` in the cut-off east exited with 0 twenty seconds after `promote` had returned. The rejoin gave that file up.

**Cause.** Nothing but news of the promotion stopped a primary, and a cut keeps news out.

**Fix.** A lease (`metadata/src/primary_lease.rs`). Each node of the primary asks the first replica set of each other region every 3 s, and a majority of a set renews it for 30 s. It takes (regions - 1) / 2 regions, so that any majority of regions without the primary includes one. A node looks at the lease before it logs a write, and again before it answers. A node that a promotion has fenced grants no more, and reports how long its last grant lasts; one that has just started counts from its start. `promote` waits that out after the nodes have accepted the new epoch, and before it tells any that it was chosen. A node that restarts in a cut takes what its neighbours have left. `admin go-alone` lets a lone primary go on until its next renewal. A primary without the lease also answers no `sync`, and prunes nothing. `promote` tells the old primary before it waits, and waits no longer once all its nodes have heard.

**Options that lost.** The first version, 03870421, waited before the fence and again under it. That let a returning primary go on, but could wait twice, and three of the simulator's traps, which kill the command after 3 s, no longer got as far as an accepted epoch. The others were not built. The reports that other regions already send to the primary cannot serve as renewals, since a lease must count from when its holder asked. Keeping the operator's word in the map would outlast restarts, but could not be given before `finalize`, and would be forgotten there. Waiting after the new epoch has begun would cost the survivors no time, but both primaries would confirm writes meanwhile.

**Cost.** A primary of three regions that reaches neither of the others refuses writes after 24 to 30 s, until one is back or an operator steps in. A promotion within 33 s of the loss waits for the rest. Writes of the lease's last term are still confirmed and then given up. There is no lease with two regions, nor against a primary that a region given up with it goes on renewing. A node of 0.2.0 counts as granting, and `promote` cannot wait for it.

**Failed attempts.** The lease was first built in 03870421 and f33f15d5, and taken out in 96261701, since six older tests of the simulator failed:

- The three traps above. The second version mended those.
- `an_old_primary_that_ran_on_and_rebooted…` needs the old primary to confirm a write after the promotion, which is this bug. It now says `go-alone` first.
- `catches_mark_past_intent`: its planted bug hangs a read for 30 s in a cut, and a move in the primary failed first. That read now gives up after 20 s. It must still be answered within 50 ms.
- `the_primary_goes_round_all_regions…` had a call of 3.05 s against a limit of 3. The new schedule met a needless catch-up that [2013](2013-an-idle-client-skipped-its-catch-up.md) had added, which is gone.

Reading f33f15d5 again found two more faults. While a third region was lost, the primary renewed its lease without asking anybody, so just after a rejoin it held one that no promotion would wait for. And a running node that had missed `go-alone` never took it from its neighbours.

**Left.** Two regions, and a primary that is given up together with a region that renews it: [2830](2830-no-lease-with-two-regions.md).

**Test.** `primary_changes/lease.rs` in the simulator, and `tests/regressions/regions/2111-old-primary-confirms-writes-after-a-promotion.py`.
