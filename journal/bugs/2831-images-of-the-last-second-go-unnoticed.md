# 2831: images of the last second go unnoticed

**Found by.** The author of the fix of [1813](1813-voters-from-images-served-the-old-tree.md), which leaves it.

**Showed.** Voters that are restored from images serve the old tree if they lose only their last second, or no witness is in reach.

**Cause.** Witnesses are told once a second.

**Open.** No fix has been built for it.

**Test.** `testing/simulator/tests/simulated/reboots.rs`.
