# 1225: a closed direct descriptor was given up, since the open that took its slot was not counted

The mechanism of this fix has gone. [Private files and streams](../private-files-and-streams.md) has the rule that holds now, and what became of the tests.

**Showed.** `1225-io-uring-close-is-lost-to-a-twin-that-was-not-counted.py`. As in [1180](1180-namesake-in-a-rings-table.md), a writer closed a direct descriptor with a request under way,
put another open of that path (a twin) in the slot, and was killed. The file was lost if the twin was inherited, filled a second slot too, or was of a draft or a directory that had been removed.

**Cause.** The fix of 1180 compared the number of slots with that of the process's own opens. A table may hold any process's open, any number of times, and shows a removed file by its last path.

**Fix.** The count is gone. A file is given up only if its path has no other open on the mount, by any process and whether removed or not. The kernel cannot have released a twin that is in the table.
As before, the mount waits up to 2 s for the twins' releases, and then saves. It reads the table after that wait.

**Test.** The script.

**Cost.** More of [1092](1092-rings-that-the-mount-cannot-follow.md). A killed writer's file is saved if any other open of its path on that mount outlives the writer by 2 s: a reader's,
another killed writer's direct descriptor, or a second one in its own table. The mount cannot tell those from a twin in the slot, and a closed file comes first.
Each look after such a death goes through the mount's open files and cached directories.
