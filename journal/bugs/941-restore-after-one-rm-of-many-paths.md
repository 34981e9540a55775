# 941: after one `rm` of a directory and its entries, `restore` brought back an empty directory

**Showed.** Python's `fs.rm("dir/**", recursive=True)`, or of the list that `find` gives, and then `restore dir`, which exited with 0. Likewise `tidewater rm -r /d/a /d`.

**Cause.** It came with [206](206-restored-directory-has-too-much.md). The entries were removed first, and so counted as gone before the directory's removal began.

**Fix.** Python leaves out a path whose parent is a directory that it removes too. The command marks the removal of such a path as part of its parent's ([781](781-restore-after-two-removals.md)).

**Test.** `test_one_rm_of_a_directory_and_its_entries_is_one_removal_to_restore`, and a case of `781-restore-after-removals-on-a-mount.py`.

**Cost.** In Python, a listed path that does not exist is no error if its directory is listed too.

**A hole.** A path was left out of the restore if only a directory further above it was named. Now any counts, in Python unless a link lies between:
`test_one_rm_of_a_directory_and_something_deep_in_it_is_one_removal`, and another case of that script.

**Another.** The paths were compared as they were spelt, so `d/a` was not below `/d`, nor in Python `/d/./a`. Both now are, with a case in each of those tests.

**A third.** A path that came to the directory by a link or by `..` counted as a removal of its own, and once the directory had been made anew no `restore` of that path found it either.
Now the ids of the directories above it are compared too: `test_one_rm_is_one_removal_whatever_way_its_paths_take`, and a case of that script.
A recursive `rm` of paths in several directories takes one more read for each path, and for each directory above them.
