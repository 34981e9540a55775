# 2536: a resumed download joins two versions

**Found by** a tester of the clients.

**How it showed.** A get with `Range` and the `If-Range` of a replaced version got the rest of the new one.

**Cause.** The header was ignored.

**Fix.** The range counts only if `If-Range` is the object's ETag.

**Options that lost.** Accepting a date would join two versions of one second.

**Cost.** A tool that resumes by date downloads the whole object again.

**Test.** `2536-s3-resumed-download-joins-two-versions.py`.
