# 5009: a waiting output filled its region in a long cut, and was lost

**Found by** the review of b8b6e82a.

**How it showed.** 12 MiB of output waited out a cut of a minute. The region grew by 36 MiB every two seconds until it was full, and `ENOSPC` then ended the stream.

**Cause.** Each periodic save uploaded all the bytes under a new id before it learnt that the primary was out of reach, and no upload can be given up without the primary. A log that waited for a quota did the same.

**Fix.** Before a save stores a byte, `foresee_save` asks whether the reason for the last refusal still holds: the primary, the region's room, the quota, or a link, which was the only case before. A cut that the mount has heard of refuses the first try too.

**Cost.** One more request for the save that follows a failed one. A save that shortens its file is not asked about, since it may be taken where there is no room.

**Test.** `5009-waiting-output-fills-its-region-in-a-long-cut-and-is-lost.py`.
