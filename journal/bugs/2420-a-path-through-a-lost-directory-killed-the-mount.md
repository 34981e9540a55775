# 2420: a path through a lost directory killed the mount

**Found by** the review of f470ff93.

**Showed.** After one replica set was restored, a `stat` through a name whose directory was lost aborted the mount.

**Cause.** `Walk::trace` took the path to have one id for each name, and subtracted. But such a directory is reached by a handle, which has no path.

**Fix.** `trace` says that it cannot trace such a path, as it does for one with `..`. The mount then looks up each name.

**Option that lost.** Collecting the ids on the way. A trace promises that none of them has moved, and no shard checks that for a handle.

**Cost.** None.

**Tests.** `restored_loops::walks_end_with_an_error`; `2420-path-through-a-lost-directory-kills-the-mount.py`.
