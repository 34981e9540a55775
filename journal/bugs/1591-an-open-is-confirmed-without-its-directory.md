# 1591: an open from another region was confirmed though its directory was not kept

**Shows.** Audit seed 580002: the west opens `d/f`, the primary runs `rename e d`, and the close fails with `ENOENT`. Had the open come first, the rename should have failed; had it come second, the file belongs in the new `d`.

**Cause.** The path's check and the directory's lease are two requests. The rename can come after the first and before the second, and only the first one's answer was looked at.

**Fix.** An open is confirmed only by both. If the directory has gone, the mount walks the path again, and waits for the lease there too.

**Test.** The audit's `occupied` rounds. No script forces that order, since nothing outside the mount can hold back one of the two requests.
