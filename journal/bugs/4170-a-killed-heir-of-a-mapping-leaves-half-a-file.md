# 4170: a killed heir of a mapping leaves half a file (open)

**How it shows.** A process maps a file, closes the descriptor, forks and exits. Its child stores, the pages are written back, and the child is killed later. The half is saved.

**Why no fix.** The child has no descriptor, so it sends no flush. It finds the pages cached, so it sends no read. A write-back and a release name no process. So the mount gets the same requests as from a child that finishes and exits, whose file must be saved.
[4161](4161-a-killed-mapper-without-a-descriptor-left-half-a-file.md) finds the child only if its death waits for changed pages.

**Test.** `4170-killed-heir-of-a-mapping-leaves-half-a-file.py`, an expected failure.
