# 203: `rm -r` emptied a directory that had been moved away

**Showed.** A subdirectory that was moved out of the tree while `rm -r` ran was emptied in its new place.

**Cause.** `remove_all` found each directory's id once, and removed by that id.

**Fix.** Each listing and removal carries the whole path from the caller's, links included, and the deciding shard checks it. If it is stale, the removal starts over at the top.
Once it has removed something from one directory, it leaves alone another that takes the top's name.

**Test.** `203-rm-r-empties-a-directory-that-was-moved-away.py`.

**Cost.** A move or `chmod` within the tree makes `rm -r` list what is left again. Below 2,048 levels only the upper directories and the last are checked.
