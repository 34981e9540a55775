# 1017: a lost map undoes a change that was made after the restore (open)

**Showed.** As in [1016](1016-a-lost-map-that-lacked-a-revocation.md), but with a longer `retention` in place of the revocation. The change was confirmed. When the west returned, every node went by the shorter retention of its map.

**Cause.** Maps are ordered by version alone, and a restored registry uses the lost versions again. A node that was out of reach can therefore bring a higher one.
By reading, the registry refuses that map if a region was retired after the restore, or a node's id was given out again for another kind or region. Its leader then logs the map twice a second, and other changes are refused while they clash in the same way.

**Considered, and not built.**
- The registry's own map wins. But nothing says whether it is older than the restore, and a lost map may be the only one that names the present nodes of a set that was not restored.
- `vouch` skips many versions. That drops such a map too.
- Each map names its ancestors, or has the term in which it was made. That would mend it, and changes the stored and the sent formats.

**Test.** `a_longer_retention_after_a_restore_outlasts_a_lost_map`, which is expected to fail.
