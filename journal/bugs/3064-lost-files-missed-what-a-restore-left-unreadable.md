# 3064: `lost-files` missed what a restore had left unreadable

**Found by.** A tester of the operator's tools.

**Showed.** After one replica set was restored, some listed copies said "retry". `check` named them, and `admin lost-files` printed nothing.

**Cause.** The command started from the records that no region has whole. A file whose home has lost its rows has no record to start from.

**Fix.** It runs the check of the tree too. It adds each entry whose record or extents are missing, if a read of it then fails.

**Cost.** `lost-files` takes as long as `check --tree-only` more. `status` went on saying OK until [3480](3480-a-link-of-many-pieces-after-a-restore.md).

**Test.** `3064-lost-files-and-status-miss-copies-that-a-restore-broke.py`.
