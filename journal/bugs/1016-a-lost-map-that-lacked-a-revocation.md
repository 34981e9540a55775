# 1016: a lost map that lacked a later revocation blocked changes of the map

**Showed.** In the simulator. The map is changed twice after the backup. The primary is restored while the west is cut off, and a credential is revoked. Then the west returns.
Every later change of the map was refused with "a credential that was revoked stays so", and the registry's leader logged the same refused map twice a second.

**Cause.** The nodes go by the west's map, whose version is higher, and the leader gives that back to the registry ([996](996-the-map-could-not-change-after-a-restore.md)). The registry takes no map that drops a revocation.

**Fix.** The leader adds the registry's revocations to the map that it gives back, under the next version.

**Test.** `a_revocation_after_a_restore_outlasts_a_lost_map`.

Since [1017](1017-a-lost-map-undoes-a-later-change.md), it takes two restores to get here: `a_revocation_in_a_later_backup_outlasts_the_map_of_an_earlier_restore`.

**Cost.** None.
