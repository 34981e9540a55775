# 3580: a Python transaction saved a part if a link's directory had gone

**Found by** a tester of the fix of [3345](3345-a-far-transaction-lost-its-pruned-directory.md), which caused it.

**Showed.** A transaction wrote `index` and `latest/part`, where `latest` was a symbolic link. Another client moved the link's target. The commit replaced `index`, and then raised `FileNotFoundError`.

**Cause.** The check before the first save passed over "not found" whenever making the parents again had not failed. That also succeeds when it has nothing to make, and a dangling link counts as there.

**Fix.** "Not found" is passed over only if a pruned directory was really missing. If none was, the check looks again, since the directory may have been pruned in between.

**Cost.** A true "not found" takes 16 looks.

**Test.** `3580-transaction-saves-a-part-when-a-links-directory-is-gone.py`.
