# 312: the next holder of a lock read old bytes

**Showed.** Through a descriptor that read a draft, after a `flock` that ended by a close, and by `sendfile`.

**Cause.** A grant passed over read-only descriptors of a draft, and left the kernel's pages and length as they were. A last close saved for thread 0.

**Fix.** A grant refreshes those descriptors, drops the pages, and sets the length by storing the last byte. For the close, see 311.

**Test.** Both scripts, and `a_grant_finds_a_file_that_was_moved_or_removed_and_refreshes_all_of_a_processs_descriptors`.

**Cost.** A lookup for each of the holder's drafts of the file, at each grant.

**Failed attempt.** Storing no bytes at the new end did not change the kernel's length.
