# 3282: a survivor whose storage nodes were down could not rejoin a region

**Found by** the script of 2761. The fix of 2942 caused it.

**Showed.** West had been promoted, with both other regions lost and its own storage nodes dead. `admin rejoin north` was refused, and exported nothing.

**Cause.** Such a primary confirms no write until a storage node or another region is its witness (3120). Since 2942 that held for changes of the map too, and a rejoin is one.

**Fix.** A primary that needs no lease and has lost regions changes the map without a witness, as it did before.

**Cost.** By reading, an isolated image of such a primary, restored after the primary has moved, still confirms an `admin set` that is then lost. No test shows that.

**Test.** `failed-retirement-rejoins-a-lost-region-unseen.py`.
