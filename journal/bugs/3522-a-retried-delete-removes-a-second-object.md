# 3522: a retried S3 delete removes a second object

**Found by** a tester of the fixes to S3, quotas and import.

**Showed.** The answer to a delete was lost, and another client made the key anew. boto3's retry deleted that object too, as it would in AWS's S3.

**Cause.** A delete leaves no trace of the call that made it.

**Fix.** A retry that finds an object first reads the key's history of the last ten minutes, in every directory that has had its path. If nothing was removed there, no earlier try has taken effect, and it deletes the object. Overwrites and moves do not count as removals. Otherwise it cannot tell whose the removal was, so it changes nothing and answers 500, which means that the outcome is unknown. In a batch that is the error of the one key. The delete relies on the key being as it was before that search, so an earlier try that is still under way cannot slip between the two.

A record of each delete would give an exact answer. It was not built, since it needs a new stored format or one more write for every delete.

**Cost.** A retry whose first try never arrived gets 500 too, if its key was deleted and made again in the last ten minutes. A new call then works. A retry takes two reads for each part of the path, and one for each recent version. First tries are unchanged.

**What it leaves** is [3601](3601-a-retry-applies-again-if-its-first-try-is-unseen.md). The retry is still a second delete where the first try's removal cannot be seen: after ten minutes or a shorter retention, in a directory that the user may not list, if the object was brought back by `restore`, or if the key was `dir/` with objects below it, whose delete only clears a mark.

**Test.** `3522-retried-s3-delete-removes-a-second-object.py`, which first showed [3407](3407-a-retried-completion-got-404.md). See also [3600](3600-a-retry-that-never-arrived-must-work.md).
