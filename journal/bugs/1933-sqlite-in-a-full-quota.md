# SQLite could not be read in a full quota

**Found by** the review of f470ff93.

**How it showed.** After one refused commit, every query gave "disk I/O error".

**Cause.** Each query first rolls the journal back. The commit had never been saved, so that writes the bytes which the file has. Such a write asked for room for a new version.

**Fix.** A write that is refused for room succeeds, and changes nothing, if the file is unchanged and has those very bytes.

**The option that lost.** Letting a save that does not grow a file overdraw would weaken the quota.

**Cost.** Such a write reads its range, and does not move the mtime.

**Test.** `1933-sqlite-cannot-be-read-in-a-full-quota.py`.
