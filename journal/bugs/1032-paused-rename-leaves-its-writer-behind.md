# 1032: after a rename that was paused for the retention period, its writer gets `ESTALE`

**Showed.** In the audit, seed 550002, with a retention of 6 s. A writer renamed its open file, and the mount was paused for 45 s during that call. The rename returned 0. The next close gave `ESTALE`,
though nobody else had touched the file, and the mount's log named the old path. That breaks M5 and P6. No confirmed byte was lost, and the rest were kept in the spool.

**Cause.** By reading: `file_before` in `mount/fs/names.rs` learns which file was moved by a lookup just before the rename's time. That time has been pruned, so the draft keeps its old name. Any other failure of that lookup has the same effect.

So did a removal, or a rename over an open file. A writer that had truncated that file then brought the name back, or overwrote the file that had been moved there.

**Fix.** A failed lookup now leaves the draft's name *in doubt* until its next save. A draft of the source goes to the new name, and one of a removed or replaced name stays.
Neither can be saved onto another file. The cluster checks the version or inode that a save follows, and a truncating save, which follows none, first looks whether the name holds its own file. If not, it gives `ESTALE`.

**Tests.** `1032-paused-rename-leaves-its-writer-behind.py`, `1032-paused-removal-is-undone-by-a-truncating-writer.py`.

**Cost.** After such a removal the writer's next save gives `ESTALE` and keeps its bytes in the spool, where it would otherwise return 0 and drop them. Another mount may have moved the file just before, and then 0 would hide a loss.
To be exact, the answer to a rename or removal would have to name the inodes, which changes the wire format.
For a call without an answer see [1111](1111-unknown-rename-undone-by-a-writer.md), and for a mount that dies too [1112](1112-note-without-the-rename.md).
