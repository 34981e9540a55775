# 1017: a lost map undoes a change that was made after the restore

**Showed.** As in [1016](1016-a-lost-map-that-lacked-a-revocation.md), but with a longer `retention` in place of the revocation. The change was confirmed. When the west returned, every node went by the shorter retention of its map.

**Cause.** Maps are ordered by version alone, and a restored registry uses the lost versions again. A node that was out of reach can therefore bring a higher one.
It can also bring another map of the same version, which nothing then replaces.

**Fix.** The last six digits of a version count the changes. The digits above them come from the Raft term in which the registry took the change. Voters that may have lost entries skip to a term that is the wall clock in microseconds.
So a change after a restore outranks every lost map, on every node and client, and pruning never takes a lost map for the current one. Until the first such change, a lost map that turns up is still adopted ([996](996-the-map-could-not-change-after-a-restore.md)).
The registry checks the version that was offered before it raises it, so two changes that race still exclude each other.

**Considered, and not built.** Applying the new changes on top of the lost map. Nodes would prune by the lost retention until the registry had merged the two, and changes can clash, as when an id was given out twice.

**Test.** `a_longer_retention_after_a_restore_outlasts_a_lost_map` and `every_node_goes_by_the_change_after_the_last_restore`.

**Cost.** The registry's log has a new kind of entry, `ChangeMap`. Versions have 16 digits once the map has changed after a restore, or after most voters rebooted together.
The first change after a restore gives up the lost maps that are out of reach, with their nodes and revocations, as `vouch` gives up other lost writes. Before, that depended on which history had more changes.
Two restores are ordered as their logs are: by the wall clock, or by a witness if that was set back. For that a leap now skips at least 2^20 terms.
