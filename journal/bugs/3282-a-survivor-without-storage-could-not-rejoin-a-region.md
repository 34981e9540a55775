# 3282: a survivor whose storage nodes were down could not rejoin a region

**Found by** the script of 2761. The fix of 2942 caused it.

**Showed.** West had been promoted, with both other regions lost and its own storage nodes dead. `admin rejoin north` was refused, and exported nothing.

**Cause.** Such a primary confirms no write until a storage node or another region is its witness (3120). Since 2942 that held for changes of the map too, and a rejoin is one.

**Fix.** A primary that needs no lease and has lost regions lets one of them rejoin without a witness.

**Failed attempt.** At first such a primary could change the map in any way, which was [3483](3483-a-survivor-without-a-witness-confirmed-settings.md).

**Test.** `2761-failed-retirement-rejoins-a-lost-region-unseen.py`.
