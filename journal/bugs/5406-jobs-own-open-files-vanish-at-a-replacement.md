# 5406: a job's own open files vanished at a replacement

**Found by** the review of b8b6e82a.

**How it showed.** A job could not read its temporary file by name, or remove its lock file, which then stayed for good.

**Cause.** The files were unsaved in the old mount, and their paths led to the new one.

**Fix.** [The swap waits until no job is in the old mount](../mount-replace.md), so none is in two.

**Cost.** A replacement waits for the jobs, and needs Linux 6.5.

**Test.** `5406-jobs-own-open-files-vanish-at-a-replacement.py`, which accepts a swap that waits, and demands it once the job has left.
