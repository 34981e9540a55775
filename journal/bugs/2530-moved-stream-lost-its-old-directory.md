# A moved stream lost all once its old directory was removed

**Found by** a tester of the clients.

**How it showed.** After `mv scratch/out results/; rmdir scratch` elsewhere, all that the job printed was lost.

**Cause.** A save looked for its file only if it was told that the name held something else. Here it was told that the directory was missing.

**Fix.** A stream also looks after `ENOENT`, `EACCES` and `EDQUOT`, which are all about its directory.

**The option that lost.** Moving the draft at each tick would still leave two seconds in which this can happen.

**Cost.** One more request before such a save fails.

**Test.** `2530-moved-stream-loses-all-once-its-old-directory-is-removed.py`.
