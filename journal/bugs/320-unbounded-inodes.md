# 320: the mount's table of inodes had no bound

**Showed.** 500,000 directories took the mount over 400 MiB, and so, now and then, did the million files of `a_million_entries_are_listed_in_bounded_memory`.

**Cause.** The mount dropped names, which needs the directory's lock and so only raced the lookups. It left directories alone, since dropping the name of a
working directory breaks `getcwd`. And the table held whole inodes in its slots, of which a table that churns has up to four for each entry.

**Fix.** `mount/trim.rs`. The mount asks the kernel to *prune* inodes (Linux 6.18), which locks no directory and spares what is in use. So lookups can wait for it, and
do once 40,000 inodes have been added since the last pass. They wait for the pass and not for room, and for a second at most, so what programs hold stalls nobody.
Pruning spares a directory in which the kernel remembers a missing name. If a pass leaves over 100,000, or the kernel cannot prune, root's mount remounts itself with no
change, which drops all that is unused. Inodes are boxed, and count once more for each KiB of their entry.

A mount that is not root's cannot remount. It keeps directories with missed names, and before Linux 6.18 it drops only the names of files, as it used to. No test runs that last path.

**Test.** `320-mount-memory-grows-with-directories.py`, and `320-inodes-outrun-their-trimming.py`: 400 callers, missed names, 150,000 held inodes and a working directory.
The table peaked at 100,002 inodes, and at 139,939 with missed names. The million files peaked at 210,040 KiB, in one run.

**Cost.** A remount also drops the cached pages of closed files.
