# 2906: `restore` looked into only the last 64 directories of a path

**Found by.** A tester of the fixes to restore.

**Showed.** After 70 puts and deletes in one prefix, the first object was "not found".

**Cause.** The search was cut off in silence.

**Fix.** `restore` and `history` look into all of them. The gateway, which wants only recent versions, keeps the bound, and so does `--unfinished`.

**Options that lost.** Saying that the search was cut short would leave the object out of reach without its time. It was not built.

**Cost.** A read for each time that the directory was made.

**Test.** `2906-deleted-object-is-not-found-after-64-more-deletes.py`.
