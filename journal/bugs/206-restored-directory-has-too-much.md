# 206: a restored directory had files that were removed long before

**Showed.** A compacted data set had each row twice.

**Cause.** `restore` took the last version of every name that had ever been in the directory.

**Fix.** `rm -r` tells each `RemoveDir` when it first listed that directory, and `restore` takes what was removed since. A mount sees only single calls, and tells it too for a process that listed the directory and removed entries while it had that open, as `rm -r`, `find -delete` and `shutil.rmtree` do. Otherwise, as after `rm d/*; rmdir d`, `restore` goes back from the last removal until a pause of 30 s, and leaves out versions that were replaced.

**Test.** `206-restored-directory-has-files-removed-before.py`, `library::a_restored_directory_has_what_its_last_removal_took_and_no_more`, `781-restore-after-removals-on-a-mount.py`.

**Cost.** Protocol, log and store: a time in `RemoveDir` and `RemovedPage`, and a row for each such directory until it is pruned.

**Limit.** On a mount, what `find -delete` has removed within 30 s before an `rm -r` of its directory comes back with it: see [781](781-restore-after-two-removals.md). `get -r --at` gives the tree of an exact time.
