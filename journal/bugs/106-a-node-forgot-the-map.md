# 106: a restarted node went by the founding map

**Showed.** A set that came up before the registry's pruned by the founding retention. And a set never found the map again once the first set's nodes had all been replaced.

**Cause.** A node starts with the map in its configuration, asked only the nodes of that map for a newer, and pruned by whichever it had.

**Fix.** Each round of pruning first has a voter of the registry confirm that the node's map is the newest (`ConfirmMap`). That also covers a set that is cut off while the retention is raised.
A node stores each map that it hears, and after a restart also asks the nodes of that one, and the addresses in its configuration. Only a metadata node's answer counts.

The stored map is only an address book. A map gives way only to a higher version, so after the registry was restored from a backup, a node that *acted* on its stored map would never take the real one.

**Test.** `106-restarted-set-prunes-by-the-founding-retention.py`, `106-set-never-finds-the-map-after-the-first-set-was-replaced.py`, and `many_sets.rs` in the simulator.

**Cost.** No set prunes while the registry has no majority. One new call, and one new key in the store.

**A test that relied on chance.** `a_client_that_met_only_the_set_that_was_behind_gets_over_the_leap` assumed that the two sets had met by the time every node had caught up. They meet when a node
happens to ask the other set for a map, and with the new call's draws one seed's write came first. It now waits for the leap, and then checks all that it did before.
