# 2902: a denied `restore FILE` left a directory in the way

**Found by.** A tester of the fixes to restore.

**Showed.** A user who could not read a removed file was denied, but had made its directory, as her own. Root's restore of that was told "already exists".

**Cause.** The directories were made before anything asked whether the file could be had.

**Fix.** That is asked first, with `--at` too.

**Options that lost.** Removing them again would make the empty ones the last versions, which the next `restore` takes. It was not built.

**Cost.** A later refusal, as for a quota, still leaves them. Make room and run it again, or move them aside.

**Test.** `2902-refused-restore-leaves-a-directory-in-the-way.py`.
