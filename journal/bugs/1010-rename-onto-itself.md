# 1010: outside the primary, `rename(f, f)` of a removed file returned 0

**Showed.** In the west, right after `rm f` had returned in the east. No order of the two calls that respects real time gives that, so it broke P2.

**Cause.** The kernel returns 0 by itself if both of its lookups find one inode. The fix of 934 looked only for lookups that end in a no.

**Fix.** If a rename's paths end in the same name and it looks at one place twice in a row, the region catches up. If the name has gone the kernel is told so, and leaves the answer to the cluster.
In a cut the call gets `EROFS`, unless the name is a directory's ([952](952-write-in-a-cut-is-told-no.md)).

**Test.** `1010-rename-onto-itself-is-answered-from-the-past.py`.

**Cost.** A round trip for such a rename, and for `mv a/f b/f` if what the kernel had cached for either name is out of date.
