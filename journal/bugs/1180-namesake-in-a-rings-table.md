# 1180: a closed direct descriptor was given up, since another file in the ring's table was taken for it

The mechanism of this fix has gone. [Private files and streams](../private-files-and-streams.md) has the rule that holds now, and what became of the tests.

**Showed.** `1180-io-uring-close-is-lost-to-a-namesake-in-the-table.py`. A writer closed a direct descriptor with a request under way, and was killed. The file was lost if the writer had
registered a plain descriptor of the same path in that slot. One that it had only created or emptied was lost if the table held a file of another file system whose path ended alike.

**Cause.** The fix of [1090](1090-closed-direct-descriptor-was-given-up.md) knows a file by its slot and the end of its path, and read the table anew only at opens through the ring.

**Fix.** The mount counts. It gives a file up only if more slots show its path than the process has other opens of that path. It waits up to 2 s for the releases of those that went with the process, and then saves.
A file that no write has found in the table must show its whole path, with the mount point.

**Not built.** Reading the table at every open misses a descriptor that was opened before the close. Waiting for the closed file's own release fails with `IORING_SETUP_DEFER_TASKRUN`, where only the ring's end frees a request.

**Since replaced.** The count missed some descriptors: [1225](1225-twin-that-was-not-counted.md).

**Test.** The script, with both kinds of ring.

**Cost.** A killed writer's file is saved if a child keeps another of its opens of that file for 2 s, or if it came through a bind mount and was never written to ([1092](1092-rings-that-the-mount-cannot-follow.md)).
While the mount waits, the dead process's ring keeps its other files and sockets open.
