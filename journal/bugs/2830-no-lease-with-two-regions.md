# 2830: with two regions, the old primary confirms writes after a promotion

**Found by.** The review of f470ff93, as a part of [2111](2111-the-old-primary-confirmed-writes-after-a-promotion.md).

**Showed.** A `put` in the cut-off east exits with 0 long after west was promoted. The rejoin lists that file, and gives it up.

**Why it is open.** East sees the same whether west is down or is being promoted. In the first case it must go on, since the loss of another region may stop no write. In the second it must stop. No rule of east's can do both, and west must be promotable without east's word. It takes a third party, which is what a third region is. The same holds for a primary that is given up together with the region that renews its lease, since `promote` lets a last region take over.

**How to avoid it.** Run three regions, or switch the old primary off. `rejoin --export` copies out what it confirmed.

**Test.** `tests/regressions/regions/2830-old-primary-of-two-regions-confirms-writes-after-a-promotion.py` is expected to fail.
