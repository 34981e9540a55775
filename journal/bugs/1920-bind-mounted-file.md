# A bind-mounted file was stuck at one version

**Found by** the review of f470ff93.

**How it showed.** After `mount --bind FILE`, new opens read the old bytes with no error, and an open to write gave `ESTALE`.

**Cause.** Each version and each draft has a kernel inode of its own, to which a lookup leads. A bind mount makes no lookup.

**Fix.** An open to read that comes with no lookup moves the inode to the newest version, as a grant does. If others still read the old one, it gives `ESTALE`. An open through `/proc` or `/dev/fd` keeps its descriptor's version.

An open to write comes back to the same inode after its detour. If nobody has that open, the mount lends it to a new draft of the newest version, and takes it back when the draft ends, saved or not (`fs/bound.rs`).
No lookup keeps strangers from that draft, so the open itself checks who may share it. An open that the inode cannot serve meanwhile gives `ESTALE`, which is [3105](3105-a-bound-file-serves-one-use-at-a-time.md).

**A slip on the way.** After a killed writer the kernel kept the draft's shorter length, and the next `sendfile` ended there. The length is raised by storing a byte, which takes a reader, and there was none yet. The open now does it.

**Cost.** One request for an open to read, and two more for one to write, with a round trip from afar. An open that is refused first waits 250 ms for a close that may be on its way.
While an old version is open there, a caller whose path the mount cannot see is taken to come through the bind mount.

**Tests.** `a_bind_mount_of_a_file_never_opens_an_old_version`, `1920-bind-mounted-file-is-stuck-at-one-version.py` and `1920-bind-mounted-file-is-written-as-any-other.py`.
