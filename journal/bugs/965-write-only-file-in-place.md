# 965: with one user's credential, a file that may be written but not read cannot be updated in place

**A stated limit**, in [limits.md](../../docs/limits.md). It is what the fix of [1013](1013-write-only-file-on-roots-mount.md) leaves.

**Shows.** Another user's file of mode 622, on a mount with a `user` credential. A write before its end gives `EACCES`, and so does the close after a truncation to any length but 0. The write gave `EIO` at first, because it copies the old bytes as a read does, whose only error that was. The file stays as it was. Appending and `O_TRUNC` work.
On root's mount it is left for a descriptor that was opened for another file, as by a create that lost a race.

**Cause.** The client makes the new version of the old one's bytes.

**No client can mend it.** X2 and X5 forbid those bytes, and the id that opens them, to reach that machine, and nobody let in comes before service. The cluster would have to make the version, which is a new feature.

**Test.** `965-write-only-file-on-a-users-mount.py` requires the error, and that the file is unchanged.

**Now a limit.** It gives no wrong answer, and the argument above holds. So it is in [limits.md](../../docs/limits.md), and its test demands what that page says ([why](../refusing.md)).
