# 5402: a mount over a crashed one forgot the replaced one beneath

**Found by** the review of b8b6e82a.

**How it showed.** A job was in the first mount, the second was killed, and a third covered that. The job's rename published half of its file.

**Cause.** A mount found the earlier ones only through the one on top, which was dead.

**Fix.** [The swap waits until no job is in the old mount](../mount-replace.md), so none is in two. A replacement that is killed while it waits lies beneath, where no path leads.

**Cost.** A replacement waits for the jobs, and needs Linux 6.5.

**Test.** `5402-mount-over-a-crashed-one-forgets-the-replaced-one.py`, which accepts a swap that waits, and demands it once the job has left.
