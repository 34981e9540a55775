# 2025: a killed import leaves a stray name

**Found by** the review of f470ff93.

**How it showed.** After a killed run and a whole one, the copy had dozens of names `.import-...`.

**Cause.** The temporary name was cleared only if the same name was linked again, and which name of a file is linked differs from run to run.

**Fix.** On entering a directory that was there already, a run removes the temporary names that the source does not have.

**Options that lost.** Clearing by each entry's name misses one whose original has gone since. A link that replaces in one step needs a new log entry.

**Cost.** One page of a listing for each such directory. A part may remove a name that another is about to rename, which then copies the file.

**Test.** `2025-killed-import-leaves-a-stray-name-for-good.py`.
