# 2549: a truncating writer lost to `restore --at`

**Found by.** A tester of f470ff93.

**Showed.** A writer had opened a file with `O_TRUNC`. `restore --at` took appends away, and the writer's close got `ESTALE`.

**Cause.** The restore saved its copy as the next version, which looks like an update in place. So did `restore --unfinished`.

**Fix.** `copy_version` marks what it saves as a whole file.

**Cost.** None.

**Test.** `2549-truncating-writer-loses-to-restore-at.py`.
