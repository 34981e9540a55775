# 1130: a launcher's close emptied the output of a program that was then killed

**Settled by a change of rule**: under every launcher the file holds what the program has printed. Its script now checks that. See [private files and streams](../private-files-and-streams.md). The rest of this page is about the old rule.

**Open, and no fix is possible under P1.**

**Showed.** By killing a program under many shells and wrappers. `program > f` left an empty `f` under fish, and at the end of a pipeline under ksh. So did `strace program > f`.
zsh's `program > f | cat` left half a file: zsh copies the stream to both, as `tee` would, and closes `f` itself.

**Cause.** bash opens the file in the child. These launchers have it open themselves, and close it once the child has started. That is the opener's last descriptor, so the close saves the truncation,
with whatever the child has written so far. A child that exits saves the rest as usual.

**Proof.** As for [334](334-close-of-a-copy.md). One program empties a file, starts a child that inherits it and never writes, and closes it. Its close returns 0, so the truncation must be saved
([301](301-truncation-unsaved-after-every-close.md), [302](302-truncation-confirmed-but-never-saved.md)). Up to that close a launcher makes the same calls, and its child need not have written yet.

**Considered, and not built.** To pass the save on to the child if the closer is a shell. ksh's `{ child & } > f` is that first program, and would keep its old bytes for as long as the child lives.

**What was done.** The pages that promised more now name these launchers.

**Test.** `1130-launchers-close-empties-a-killed-programs-output.py`, which is expected to fail.
