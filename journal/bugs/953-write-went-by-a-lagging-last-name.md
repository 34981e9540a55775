# 953: outside the primary, a write went by what its last name had held

**Showed.** After `mv f g` had returned in the east, `echo >> f` in the west, from that directory, appended to `g`. `truncate` returned 0 and left the new version as it was, or brought back a removed file.
An update of a file that the east had just made or rewritten got `ESTALE` from `close`.

**Cause.** The check of 204 covers the directories of a path. An open to write saw the newest file only by the way: the check makes the region catch up before the kernel's second walk.
A name in the working directory has no check, and neither a create nor `truncate` has a second walk.

**Fix.** With no path to check, these calls catch up all the same. A create and `truncate` then look the name up again (`mount/src/fs/paths.rs`).

**Test.** Seven cases of `934-mounts-write-is-told-no-by-a-lagging-lookup.py`.

**Cost.** Outside the primary, an open to write in the working directory, or by a directory's descriptor, now waits for the primary as one by a path does. In a cut it gives `EROFS` as that does, unless it creates the file.
