# 3223: emptied voters counted retired regions again

**Found by.** A tester of the fix of 2943, which caused it.

**Showed.** Both other regions had been retired, and still ran. The voters got empty disks in quick turn, and were then restarted. The only region refused writes for want of a lease.

**Cause.** An emptied node counts the regions of its first map, until a neighbour says that no lease is needed. It heard that at once, but before it had the map with the retirements, and made nothing of it. The retired regions then granted it a lease, so it did not ask again for seconds. By then the last neighbour that knew had been emptied too.

**Fix.** The node remembers the version of its neighbour's map, and stops counting as soon as it gets that far. While any retired region counts, it asks at every tick.

**Cost.** None.

**Test.** `3223-emptied-voters-count-retired-regions-again.py`.
