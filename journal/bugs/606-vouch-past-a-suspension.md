# 606: `vouch` past a suspension can lose writes (open)

**Showed.** C is suspended and A dies. B and C are vouched for, and write. Then C is away, A returns, and B reboots. If B's disk is whole, nothing is lost. If it is from before the `vouch`, A and B serve without those writes.

**Not fixed.** A and B then see exactly what they see after an innocent reboot during the suspension ([why](../suspension.md)). Only C knows better, and not waiting for C is what a suspension is for. The same holds for two voters that are both rolled back
to a suspension, and for all voters of a past membership. It would take a witness outside the set. Such a restart now [leaps](111-lost-terms-used-again.md), so by reading a node that returns with the lost writes is diverged and keeps them.

**Test.** `a_reboot_after_a_vouch_past_a_suspension_loses_nothing`, and `nor_does_an_old_disk`, which is expected to fail.
