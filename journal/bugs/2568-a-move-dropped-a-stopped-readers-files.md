# 2568: `move-primary` dropped a stopped reader's open files

**Found by** a tester of the operator's tools.

**Showed.** A mount with an open file was stopped, and the file was removed. After a move of the primary it was purged.

**Cause.** A move restarts every metadata node, and the lists of open files were only in memory.

**Fix.** That of [1943](1943-a-stopped-reader-lost-its-open-file.md).

**Tests.** `2568-move-primary-drops-a-stopped-readers-open-file.py`.
