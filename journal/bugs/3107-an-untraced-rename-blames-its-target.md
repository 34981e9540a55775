# 3107: an untraced rename blames its target

**Found by** the review of f470ff93, as a part of [1942](1942-fstat-of-a-rewritten-file.md).

**How it shows.** On a mount that cannot see its caller's paths, `RENAME_NOREPLACE` says `EEXIST`, though the source was gone before the target came. `ENOENT` was due. Nothing is changed either way.

**Cause.** The kernel looks up the source and then the target, and answers by itself. A mount that sees the call checks the source again, and hides the target if that has changed. Here the second lookup might be a `stat`'s, which must be told the truth.

**Open, and nothing was built.** The lookup could answer `ESTALE` if the thread's previous name has changed. But the kernel walks again only once, so a second loss would be as wrong. And an unrelated open to write would lose the second walk that it needs.

**Test.** `untraced-rename-blames-its-target.py`, which is expected to fail. It is a race, and showed within a second.
