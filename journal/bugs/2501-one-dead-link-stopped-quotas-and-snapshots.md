# 2501: one dead link between two voters stopped writes below quotas, and snapshots

**Found by** a tester of the core.

**Showed.** Two voters of three lost each other. Plain writes went on, but those below a quota were refused on some shards, and no snapshot could be made.

**Cause.** Both voters go on leading. Only the coordinator's steps and clients' writes then went by way of the third, and every other call between leaders failed.

**Fix.** `Node::call_leader` sends any call for a silent leader through another voter (`metadata/src/detour.rs`). It goes one way or the other and never both, so it need not be repeatable. The clock travels on both legs. `PassSteps` stays, since a voter of 0.2.0 knows only that.

**Option that lost.** A typed call like `PassSteps` for each of a dozen calls. The next feature would forget its own.

**Cost.** One more hop while the link is down, and one refused call while a leader is dead and not yet replaced.

**Tests.** `quotas_and_snapshots_work_while_any_two_voters_have_lost_each_other`; `2501-one-dead-link-between-voters-stops-quotas-and-snapshots.py`.
