# 1181: one user's rings could use up the mount's descriptors

The mechanism of this fix has gone. [Private files and streams](../private-files-and-streams.md) has the rule that holds now, and what became of the tests.

**Showed.** `1181-io-uring-rings-use-up-the-mounts-descriptors.py`: eight processes with one open file each took all of a mount's 512.

**Cause.** The fix of [1090](1090-closed-direct-descriptor-was-given-up.md) bounded the copies of each process's rings, and not their sum, nor the threads that follow them.

**Fix.** Pidfds and copies stay within the lowest quarter of the mount's descriptors. At most 1,024 processes are followed.

**Test.** The script. The bound on threads has none.

**Cost.** Beyond those bounds a killed writer's file is saved: [1092](1092-rings-that-the-mount-cannot-follow.md).
