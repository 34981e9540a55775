# 3107: an untraced rename blames its target

**Found by** the review of f470ff93, as a part of [1942](1942-fstat-of-a-rewritten-file.md).

**How it shows.** On a mount that may not trace its caller, `RENAME_NOREPLACE` says `EEXIST`, though the source was gone before the target came. `ENOENT` was due. Nothing is changed either way.

**Cause.** The kernel looks up the source and then the target, and answers by itself. A mount that sees the call checks the source again, and hides the target if that has changed. Here the second lookup might be a `stat`'s, which must be told the truth.

A mount with `--no-prefetch` reads no paths, but does see which call it is. That part is mended, as [3424](3424-a-rename-blamed-its-target-without-prefetch.md). A mount that serves other users [no longer starts](4220-a-shared-mount-served-callers-that-it-could-not-see.md) without the right to trace them.
What is left is one user's mount that may not trace its caller, and a caller outside the mount's pid namespace.

**Why no code can mend that.** The rename's two lookups are the same requests as those of two `stat`s, and the kernel sends no third. A `stat` must be told that the target exists. This is the proof of [952](952-write-in-a-cut-is-told-no.md) too.

**Given up.** We had any lookup answer `ESTALE` if the thread's previous name had changed since (the commit "Try having an unseen call walk again if its previous name has changed"). The rename then gave the right error.
But an `O_EXCL` open that finds its name taken also ends after a lookup. If that file was then removed, as a lock file is, the thread's next open to write failed with `ESTALE`: the kernel walks again only once, and such an open needs that walk itself.
The two cases send the mount the same requests, so no rule can tell them apart. A wrong errno for a rename that fails either way is the lesser harm.

**Test.** `3107-untraced-rename-blames-its-target.py`, which is expected to fail. It is a race, and showed within a second. The scripts of 3424 and 4220 enforce what is mended.
