# 307: the call that noticed an append never got the new length

**Showed.** `307-reader-never-sees-appends.py`: a slow reader saw none of five lines, and a mapping gave SIGBUS.

**Cause.** The mount drops the cached last page while it answers `GETATTR`. That makes the kernel discard the answer.

**Fix.** After dropping the page the mount stores the file's new last byte, which sets the kernel's length. One growth of an inode is told at a time, and its length counts
as fresh only afterwards, so a second reader waits for the first.

**Failed attempt.** Storing no bytes at the new end would need no fetch. The kernel ignores that.

**Test.** The script, and `the_first_look_after_an_append_finds_it`.

**Cost.** One more fetch each time that an open file has grown. `sendfile` and `splice` never ask the mount for the length, which was bug [832](832-sendfile-never-sees-appends.md).
