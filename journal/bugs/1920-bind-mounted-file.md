# A bind-mounted file was stuck at one version (mended for reads)

**Found by** the review of f470ff93.

**How it showed.** After `mount --bind FILE`, new opens read the old bytes with no error, and an open to write gave `ESTALE`.

**Cause.** Each version and each draft has a kernel inode of its own, to which a lookup leads. A bind mount makes no lookup.

**Fix.** An open to read that comes with no lookup moves the inode to the newest version, as a grant does. If others still read the old one, it gives `ESTALE`. An open through `/proc` or `/dev/fd` keeps its descriptor's version.

**What is left.** An open to write still gives `ESTALE`. It could write to a draft through the version's inode, but the kernel would then change that inode's length under its readers, who could get zeros. I did not build that.
While an old version is open there, a caller whose path the mount cannot see is taken to come through `/proc`.

**Cost.** One request for such an open.

**Tests.** `a_bind_mount_of_a_file_never_opens_an_old_version`. `bind-mounted-file-is-stuck-at-one-version.py` still fails, for its append.
