# 334: a writer that had closed a copy of its descriptor was killed, and left half a file

**Settled by a change of rule**, and not cured: the close of a copy saves, and the file stays private. `336-what-a-kill-leaves.py` checks that. See [private files and streams](../private-files-and-streams.md). The rest of this page is about the old rule.

**Open, and no fix is possible under P1.**

**Showed.** `killed-writer-leaves-half-a-checkpoint.py`, which makes the system calls of `numpy.save`.

**Proof.** Take two programs that both do `open`, `dup`, `write` and `close(copy)`, and are then killed. The first meant to write more. The second had finished, and had only left a descriptor open, as
`mkstemp` and a shell's saved stream do. Up to the kill they make the same calls, and look the same in `/proc`, so the mount must treat them alike. The second one's close returned 0, and P1 says that its
bytes are saved. So the first one's are too. Failing that close would fail every `numpy.save`. Saving where nobody can read is no save.

The proof holds whatever else the mount may learn, by tracing or otherwise: the two programs can be one, which reads only after the close whether it has more to write. Nor can the bytes be held back until the last close or
dropped at the kill, since a reader that comes in between must see them, and a name never goes back to an older version by itself.

**What was done.** The pages that promised more now say that the first close saves, and advise writing a checkpoint under a temporary name.

**Test.** The script, which is expected to fail.
