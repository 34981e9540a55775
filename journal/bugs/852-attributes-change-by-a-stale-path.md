# 852: a lagging region changed the attributes of a published file

**Showed.** After `mv /stage /published` had returned, `lchmod("/stage/f")` in the west changed `/published/f`. So did `fchmod`, `futimens` and `fsetxattr` after an open to read, and `chmod /stage/d/..`.

**Cause.** The fix of 204 checks the lookups of the call that writes. An open to read is not checked, nor one with `O_PATH`, of which glibc makes `lchmod`. And a walk that ends in `..` has its last lookup elsewhere.

**Fix.** An open file keeps its lookups, and the mount keeps the last 4,096 walks for the opens that it is not told of. A change by descriptor has them judged first (`mount/src/fs/holding.rs`).
A change of a directory that the walk has gone through takes the walk along.

**Test.** `852-attributes-change-by-a-stale-path.py`.

**Cost.** Outside the primary, a round trip for the first such change by a descriptor. It gets `ESTALE` also if another mount moved a directory of its path within a trip after the open.

**Limit.** An `O_PATH` descriptor of a file that is first used so much later, or by another thread, is not judged. Like any descriptor, it then stays with its file.
