# 5219: empty directories made expiry late

**Found by** the review of b8b6e82a.

**Showed.** Beside 4,000 empty directories on one shard, files were still there 20 s after their 5 s.

**Cause.** A pass paused for 10 ms after each directory, however little it held. Expiry itself leaves such directories behind.

**Fix.** It pauses after each 256 rows, in whichever directories.

**Test.** The regression script 5219.
