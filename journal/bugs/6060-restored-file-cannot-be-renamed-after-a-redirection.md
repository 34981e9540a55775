# 6060: a restored file could not be renamed after a redirection

**Found by** a tester of the fix of [5410](5410-mv-publishes-the-old-tmp-of-a-job-whose-mount-died.md), which caused it. No release has had it.

**How it showed.** After `echo bad > f` and `restore --at`, `mv f g` gave `EPERM` until the file was written anew.

**Cause.** A mount marks the version that an output is to replace. That version went into the history with its mark, and the restore brought both back.

**Fix.** A restore takes the mark off a version that was overwritten, and that had the same bytes with no mark just before. A true prefix is marked by its own save.

**Not taken.** A second kind of mark, which the overwrite drops. It would be exact, but needs a new stored field and the next format level.

**Cost.** One more read for each file that is restored. The mark stays if the file's attributes were changed between the mark and the overwrite, if the restore is made by release 0.3.0, or if the cluster fails between the two steps.

**Test.** `6060-restored-file-cannot-be-renamed-after-a-redirection.py`.
