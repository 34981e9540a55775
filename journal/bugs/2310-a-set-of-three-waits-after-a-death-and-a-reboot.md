# 2310: a set of three waits after a death and a reboot

**Found by** the review of f470ff93.

**Showed.** With one voter dead, another's reboot makes the set wait for the dead one or for `admin vouch`.

**Why it is a limit.** [521](521-a-death-and-a-reboot.md) gives two runs that the survivors cannot tell apart. In one, the rebooted voter has come back from an image, and it and the dead one alone had confirmed a write. Serving in the other run means losing that write in this one. Suspending the dead voter beforehand was built, and lost data. Five voters end the wait, and so does `--trust-marks` where machines are never restored whole. Nothing new was tried.

`init` warns of a set of fewer than five.

**Tests.** `tests/regressions/consensus/2310-*.py` demands "retry", the advice of `status`, and service after `vouch`.
