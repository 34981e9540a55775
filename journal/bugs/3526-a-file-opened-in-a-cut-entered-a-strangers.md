# 3526: a private file that was opened in a cut was saved into a stranger's open file

**Found by** a tester of the fixes to S3, quotas and import.

**Showed.** Python opened a free name under the umask 077 while its region was cut off. After the cut a stranger made that name with mode 666, and read the bytes once they were saved.

**Cause.** It was a regression of the fix of 3337, which dropped the guard of 3032 if the region could not catch up.

**Fix.** The guard stays.

**Cost.** A file that was opened in a cut, under such a umask, is saved as closed as its open expected. That is so also if another user had saved an open file of that name in the primary during the cut, which the save then replaces.

**Test.** `3526-private-file-opened-in-a-cut-is-saved-into-a-strangers.py`.
