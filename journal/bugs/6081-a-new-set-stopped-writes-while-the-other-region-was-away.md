# 6081: a set that was added while the other region was away stopped writes

**Found by** a tester of the fix of [5601](5601-a-primary-of-two-confirmed-writes-after-a-promotion.md), which had caused it. It was in no release.

**Showed.** With two regions and the west down, `admin place` moved shards to three new nodes. Every write to those was refused, though nothing had restarted.

**Cause.** A new process must hear that its epoch goes on, and asked only its own set, which was as new.

**Fix.** Where no lease is needed, it asks all metadata nodes of its region. One that has kept running shows that the region was never switched off.

**Cost.** None. A primary of several sets now needs `go-alone` only if all have restarted.

**Test.** `regions/6081-*.py`.
