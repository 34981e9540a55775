# 1092: a killed writer's file is saved if the mount cannot follow its direct descriptor (open)

**Settled by a change of rule**: the mount follows no ring, and a direct descriptor is saved whenever it ends. `703-io-uring-file-is-saved-however-it-ends.py` checks that. See [private files and streams](../private-files-and-streams.md). The rest of this page is about the old rule.

**Shows.** What [1036](1036-io-uring-deaths-that-were-misjudged.md) has left. The mount gives a file up only if it has seen it in the table of the dead process's `io_uring`. It saves in these cases:

- It cannot read the table: `killed-io-uring-writer-is-saved-by-a-mount-that-may-not-trace-it.py`. That is so for a mount that is not root's under Yama, for a ring that has no descriptor, and on kernels before Linux 6.15.
- It has no room to follow one more ring ([1181](1181-rings-used-up-descriptors.md)).
- The table's path does not single the file out: after a rename above it or a lazy unmount, as at the mount's `SIGTERM`, through a bind mount of a subdirectory, or for a name that ends in ` (deleted)` or a carriage return.
  [1180](1180-namesake-in-a-rings-table.md) has one more.
- Another open of that path outlives the writer by 2 s ([1225](1225-twin-that-was-not-counted.md)): `killed-io-uring-writer-is-saved-while-a-reader-has-its-file.py`.

**Tried.** The fix of [703](703-killed-io-uring-writer.md) went by who sends the `RELEASE`, which needs no table. It lost closed files ([1090](1090-closed-direct-descriptor-was-given-up.md)), and a closed file comes first.
A mount that may not trace can read a living writer's table, but needs the ring to outlast the death, and opening `/proc/PID/fd/N` of a ring gives `ENXIO`.
Following each process that shares a ring was built, and works: [1182](1182-killed-writers-that-shared-a-ring.md).

**Why no fix.** A close with a request under way, followed by a kill, sends the mount the same requests from the same threads as a kill alone. Only the table differs. So without the table there is no fix.
And a table names its files only by path, with no device or inode. A looser match would take another file for a closed one, and lose that, as 1180 did.
