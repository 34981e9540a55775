# 206: a restored directory had files that were removed long before

**Showed.** A compacted data set had each row twice.

**Cause.** `restore` took the last version of every name that had ever been in the directory.

**Fix.** `rm -r` tells each `RemoveDir` when it first listed that directory, and `restore` takes what was removed since. A mount sees only single calls. There `restore` goes back from the last removal until a pause of 30 s, and leaves out versions that were replaced.

**Test.** `restored-directory-has-files-removed-before.py`, `library::a_restored_directory_has_what_its_last_removal_took_and_no_more`.

**Cost.** Protocol, log and store: a time in `RemoveDir` and `RemovedPage`, and a row for each such directory until it is pruned.

**Limit.** On a mount, a file that is removed within 30 s before an `rm -r` of its directory comes back with it. The kernel does not say where one command ends. `get -r --at` gives the tree of an exact time.
