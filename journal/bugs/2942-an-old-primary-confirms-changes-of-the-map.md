# 2942: a primary without its lease still confirmed changes of the map

**Found by.** A tester of the fix of 2111.

**Showed.** After a promotion, the cut-off east refused `mkdir` but confirmed `admin set --retention 30d`. The rejoin dropped that unseen.

**Cause.** `SetMap`, `Drain` and `AcceptDisks` never asked for the lease.

**Fix.** The registry's leader asks before it logs any of them, and again before it answers, as for a write. A primary that yields to a rival takes only the map that retires that rival, or one that changes nothing. Revocations need no lease: each node keeps them by itself, and they must work in a cut.

**Cost.** A lone primary of three regions needs `go-alone` before it can replace a node, drain a disk or retire a region.

**Test.** `a_primary_without_its_lease_changes_neither_the_map_nor_a_disk`, and `2942-old-primary-confirms-settings-after-a-promotion.py`.

**A suspicion that was settled.** `ConfirmSite` asks for no lease, so an old primary can erase a stray block on the word of a site that the survivors never heard of. By reading, that loses nothing. The stray is erased only after its span has been seen whole on that site's disks. After a rejoin the block on the new disk is a stray in its turn, and is handed back, or is erased only once the span has been seen whole again.
