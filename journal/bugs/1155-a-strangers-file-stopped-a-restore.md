# 1155: another user's file stopped the restore of a directory

**Showed.** A user removed a directory of their own that held a colleague's file. `restore` said "operation not permitted", each time, and left out the user's own files that it had not come to.

**Cause.** A directory is made anew, and only its owner may restore a file into another directory. The first no ended the run.

**Fix.** Such a file is copied, as `cp` would. One that the user may not read is passed over: the rest is restored, the exit code is 1, and the directory stays [unfinished](207-interrupted-restore.md).
Root can then remove it and restore it with all of its files. Those that were copied stay the user's.

**Test.** `restored_directories::another_users_file_comes_back_as_a_copy_or_if_it_is_closed_keeps_no_other_away`.

**Cost.** The copy belongs to the user who restored it.
