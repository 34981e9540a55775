# 5404: an open to write failed at the moment of a replacement

**Found by** the review of b8b6e82a.

**How it showed.** Five replacements under eight jobs failed 14 opens with `ESTALE`.

**Cause.** Every open to write of a saved file walks its path twice. The first walk was in the old mount and the second in the new one, which took it for a first.

**Fix.** [The swap waits until no job is in the old mount](../mount-replace.md), so none is in two. Linux holds no mount between the two walks, so the old mount keeps itself busy from each `ESTALE` until that thread's next request, while a successor waits.

**Not taken.** To have the new mount take its first opens for second walks. That is one more guess about a caller.

**Cost.** A replacement waits for the jobs, and needs Linux 6.5. A mount of 0.3.0 does not keep itself busy. It is unmounted only after an idle millisecond, so an open can still fail if its thread loses its core for that long just between the walks.

**Test.** `5404-open-to-write-fails-at-the-moment-of-a-replacement.py`, which accepts a swap that waits, and demands it once the job has left, `5404-calls-of-a-busy-job-race-many-replacements.py`, and `no_swap_falls_between_the_two_walks_of_an_open`.
