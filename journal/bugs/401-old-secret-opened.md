# 401: a mode that was meant for new bytes opened the old ones

**Showed.** `cp -p public private` let any user read the old bytes, also afterwards with `cat --at`.

**Cause.** `fchmod` on a draft went to the cluster at once, where the name still held the old version.

**Fix.** While a draft has changes to saved bytes, a change of mode, owner or group is compared with the real file's. If it lets anybody in it goes with the save, and only the bits that it takes away go at once. If the opener could not make the change, the draft is saved first.

**Test.** `401-old-secret-opened-by-mode-of-its-replacement.py`; `what_lets_more_users_in_waits_for_the_bytes_that_it_is_meant_for`.

**Cost.** Such a change takes a round trip to the primary and a lookup more. One that waits is lost with a killed writer's bytes, and comes after a `chmod` that another mount makes before the save.
