# 3525: with a final slash, `put -r` and `cp -r` followed a stranger's link

**Found by** a tester of the fixes to S3, quotas and import.

**Showed.** Root's `put -r SOURCE /shared/projects/` filled the private directory to which a stranger had linked that name.

**Cause.** The slash has the command add the source's name, so the link was in the middle of the path that the fix of 3330 checks.

**Fix.** Both commands first check the directory that a tree is to go into.

**Cost.** One more read.

**Test.** `3525-copy-with-a-final-slash-follows-a-strangers-link.py`.
