# 1182: killed writers that shared a direct descriptor left half a file

The mechanism of this fix has gone. [Private files and streams](../private-files-and-streams.md) has the rule that holds now, and what became of the tests.

**Showed.** `killed-io-uring-writers-that-share-a-ring-leave-half-a-file.py`. It was part of [1092](1092-rings-that-the-mount-cannot-follow.md).

**Cause.** The mount followed one process for each open file. A second one might close it after the first had died, so its write made the mount save.

**Fix.** It follows each process that writes, and gives the file up only if each was killed with the file in the table. A process closes before it dies, so its own verdict shows its close.

**Test.** The script, in which either process may close too.

**Cost.** That of [1090](1090-closed-direct-descriptor-was-given-up.md) for each such process.
