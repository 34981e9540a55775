# 3424: with `--no-prefetch`, a rename blamed its target

**Found by** the review of f470ff93. It was a part of [3107](3107-an-untraced-rename-blames-its-target.md).

**How it showed.** `RENAME_NOREPLACE` said `EEXIST`, though the source was gone before the target came.

**Cause.** The kernel looks up the source and then the target, and answers by itself. The mount checked the source again only if it had read the call's paths, which that option forbids.

**Fix.** The call's number and flags can still be seen. If they are those of such a rename, and the name that the thread looked up before has changed, the lookup answers `ESTALE`. The kernel then begins the rename again.
The mount does not hide the name, as it does when it knows the paths: the earlier lookup may be left from another call, and this one may be the source's.

**Cost.** One more lookup for such a rename whose target exists. If its source changes in both of the kernel's tries, the caller gets `ESTALE`, and nothing is changed.

**Test.** `3424-rename-blames-its-target-without-prefetch.py`. It is a race, which showed within seconds before.
