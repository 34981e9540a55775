# 2942: a primary without its lease still confirms changes of the map

**Found by.** A tester of the fix of 2111.

**Showed.** After a promotion, the cut-off east refused `mkdir` but confirmed `admin set --retention 30d`. The rejoin dropped that unseen.

**Cause.** `SetMap` and `Drain` never ask for the lease.

**Open, and nothing was built.** They should, before and after they are logged. A primary that yields to a rival must still be able to retire it.

**Test.** `old-primary-confirms-settings-after-a-promotion.py`.
