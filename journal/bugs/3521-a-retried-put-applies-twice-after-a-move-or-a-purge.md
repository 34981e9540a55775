# 3521: a retried S3 put applies twice if its directory was moved, or its version was purged

**Found by** a tester of the fixes to S3, quotas and import.

**Showed.** The answer to a put was lost. If the key's directory was then moved, the retry left a second object. If four more puts in a full quota purged its version, the retry brought the old state back.

**Cause.** The gateway knows a retry by the object that its first try saved, and searches only what was at that path and can still be read.

**Fix.** The search now goes down the path name by name, and follows every directory that has had each name in the last ten minutes, wherever it is now. For that, a shard that is asked for the moved files of a name also lists its moved directories. So the retry finds its object, and succeeds.

A purged version still has its row in the history, but its attributes cannot be read. If the search meets one and does not find its own object, the retry cannot tell. It changes nothing and answers 500, which means that the outcome is unknown. So does a search that reaches its bound, which is now 1,024 versions. Before, a retry counted as a new request beyond 256. Copies and completions use the same search.

**Cost.** A retry whose first try never arrived gets 500 too, if a version of its key from the last ten minutes was purged, or the key or a directory above it was replaced over 1,024 times. A new call then works. First tries are unchanged, and so are the formats.

**What it leaves** is [3601](3601-a-retry-applies-again-if-its-first-try-is-unseen.md). The retry is still a new put where the first try's object cannot be seen: after ten minutes or a shorter retention, in a directory that the user may not list, or while the shard runs an older release, which lists no moved or purged entries.

**Test.** `3521-retried-s3-put-applies-twice-after-a-move-or-a-purge.py`, which first showed [3406](3406-a-retried-put-undid-an-append.md). See also [3600](3600-a-retry-that-never-arrived-must-work.md).
