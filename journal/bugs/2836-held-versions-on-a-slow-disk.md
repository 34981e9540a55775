# 2836: on a slow disk, many held versions were never released

**Found by.** The simulator's seed 2000000005, once the fix of [1813](1813-voters-from-images-served-the-old-tree.md) had shifted its draws.

**Showed.** Files were replaced while a region was away. Long after its return, and after their removal, their space had not come back.

**Cause.** A shard asked a home about all its waiting replacements in one call. With a cold cache and reads of up to 40 ms that took 7 s, and the caller gave up after 5. Every round asked the same.

**Fix.** It asks about 16 at a time.

**Elsewhere.** With that mended, the same seed met the same mistake in the pass after a reboot. Since [1810](1810-removing-a-copy-erased-its-restored-original.md), a home reads its disk for each owner of a page, which took over 5 s at every try. So the pass never ended, and nothing was purged. A count that fails is now made again in parts of 16.

**Options that lost.** A longer patience would only move the limit, and let a hung home hold up pruning for longer. It was not built.

**Cost.** Up to 16 times as many calls while many versions are held.

**Test.** That seed, in `seeds::those_with_accidents_pass`.
