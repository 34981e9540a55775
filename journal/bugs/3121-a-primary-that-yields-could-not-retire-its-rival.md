# 3121: a primary that yields could not retire its rival

**Found by.** The author of the fix of [2942](2942-an-old-primary-confirms-changes-of-the-map.md), by reading.

**Showed.** Two regions had each been promoted. The runbook says that either can be kept, but in the one that yields, `admin retire-region` of the other failed.

**Cause.** The command began its check with a catch-up in each region that stays. Since the fix of 2564, a primary that may confirm no write answers no catch-up either.

**Fix.** The command and its check ask for none in the primary, which has nothing to catch up with.

**Cost.** None.

**Test.** `3121-primary-that-yields-cannot-retire-its-rival.py`.
