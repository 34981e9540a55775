# 5106: `check --contents` missed rot beneath the page cache

**Found by** the review of b8b6e82a.

**Showed.** With all copies of a file spoilt on their devices, `check --contents` exited with 0.

**Cause.** There were two ways to verify a block. The fix of 4014 made only the scrub's go to the device.

**Fix.** Both use `Disk::read_from_device`. So does the look at a replacement before a surplus copy is erased, which could have erased the only sound one.

**Cost.** `check --contents` reads from the devices what was cached. During a rolling upgrade a node of 0.3.0 refuses that look, so surplus copies wait until it is upgraded.

**Test.** `storage/5106-*.py`.
