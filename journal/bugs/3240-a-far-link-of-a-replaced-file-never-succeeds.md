# 3240: from afar, a mount's link of a file that is often replaced never succeeds

**Found by** a tester of the second fix of 2413, which mends only the command line.

**How it shows.** A file is replaced 30 times a second in the primary. On a mount 100 ms away every `link` of it gives `ESTALE`. Nothing is changed.

**Cause, by reading.** The mount links only the file that the kernel has looked up. That is gone when the request arrives, and the kernel's one repeat is overtaken in the same way.

**Open, and nothing was built,** for lack of time. The mount could keep the name paused until the repeat has come.

**Test.** `mounts-link-of-a-replaced-file-never-succeeds-from-afar.py`, which is expected to fail.
