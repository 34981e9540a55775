# 2833: a young link cannot be read after a restore

**Found by.** The author of the fix of [2590](2590-a-link-lost-its-bytes-in-a-restore.md), which leaves it.

**Showed.** After its home is restored, a link or a copy cannot be read if its source is younger than the backup too, has over four pieces or inline ones, or if it was made before `finalize`.

**Cause.** The restored home lacks its rows, and they cannot be made again in these cases.

**Open.** No fix has been built for it.

**Test.** `testing/simulator/tests/keeper/hard_links.rs`.
