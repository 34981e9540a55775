# 2830: with two regions, the old primary confirmed writes after a promotion

**Found by.** The review of f470ff93, as a part of [2111](2111-the-old-primary-confirmed-writes-after-a-promotion.md).

**Showed.** A `put` in the cut-off east exited with 0 long after west was promoted. `rejoin --yes` listed that file, and gave it up.

**Cause.** East sees the same whether west is down or is being promoted, so no rule of east's can both go on in the first case and stop in the second. We took that proof to mean that nothing could be done.
But `promote` knows whether it has stopped the old primary, and it went on either way. Three regions had the same hole once one was lost, or if two were given up together.

**Fix.** `promotion/src/stopping.rs`. Before it fences a node, `promote` needs a majority of survivors, which ends the lease, or an answer from every metadata node outside the survivors, or `--switched-off` for each region that gives none.
Nodes that answer are deposed after the promotion is chosen, and before any survivor hears of that. If one falls silent in between, the command fails and leaves the survivors fenced, and can be run again.
`rejoin` demands `--export` or `--lose-files` if it has listed any change. That also covers the last 30 s of a primary that had a lease.

**Why every other region, and not only the primary.** Survivors that were cut off may have missed a rejoin and a move, so any region that is not retired may be the primary. For the same reason a region that was lost earlier counts against the majority: if it has rejoined, it renews the lease.

**Options that lost.** Neither was built.

- A lease with two regions. Every cut would stop all writes, and giving up two regions of three would still need this guard.
- Deposing a majority of each set only. A deposed node still follows its leader, so one leader that has not heard goes on confirming.

**A wrong guess.** We expected that a primary which is switched on again, with the network whole, hears of the promotion before it can confirm anything. It did not: [4140](4140-a-returning-primary-confirmed-a-write.md).

**What remains.** The operator's word can be false. A primary of two regions that is switched on while it is still cut off confirms writes, as one does after `go-alone`. To refuse those too, every restart of a whole replica set
would have to wait for the other region or an operator, against O4. So the flag's word includes that the nodes stay off.

**Tests.** `tests/regressions/regions/2830-*.py`, and from `a_minority_is_not_promoted_while_any_other_region_may_run_on` on in `simulated/primary_changes/lease.rs`.
