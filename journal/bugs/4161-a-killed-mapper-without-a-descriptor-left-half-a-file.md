# 4161: a killed mapper without a descriptor left half a file

**How it showed.** A process mapped a file, closed the descriptor, stored and was killed. If its pages had been written back already, the half was saved. So was that of a child whose parent had exited. This was a part of [1935](1935-a-killed-writer-leaves-half-a-file.md).

**Cause.** Such a death sends only a release, as an `munmap` does.

**Fix.** The mount takes a pidfd of the opener when pages come, and asks at the release how it has ended. That was built before, and undone because a kill just after `munmap` looks the same ([2921](2921-a-finished-mapping-was-dropped.md)).
But no call had confirmed those bytes, and they become an unfinished version, so this outcome is the safe one.

A child that finds its pages cached never makes a request. So if pages come when every opener has gone, the mount looks for a killed process of that user which waits for a write-back.

**Options that lost.** Never saving the pages of an unknown heir needs no look, but silently drops the work of a daemon that exits without `msync`. Following the processes that fault misses every file that the parent has read. Failing a mapping's first touch before Linux 6.15 would give `SIGBUS` to most C programs there, and still miss those that close later.

**What is left.** [4170](4170-a-killed-heir-of-a-mapping-leaves-half-a-file.md). Before Linux 6.15 a pidfd gives no status, so an opener that has been reaped before the release counts as having exited. If another process of the user is killed during its own write-back at that instant, a living heir's file is left unfinished.

**Test.** `4161-killed-mapper-without-a-descriptor-leaves-half-a-file.py`.
