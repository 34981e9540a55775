# 1032: after a rename that was paused for the retention period, its writer gets `ESTALE` (open)

**Showed.** In the audit, seed 550002, with a retention of 6 s. A writer renamed its open file, and the mount was paused for 45 s during that call. The rename returned 0. The next close gave `ESTALE`,
though nobody else had touched the file, and the mount's log named the old path. That breaks M5 and P6. No confirmed byte was lost, and the rest were kept in the spool.

**Cause.** By reading: `file_before` in `mount/fs/names.rs` learns which file was moved by a lookup just before the rename's time. That time has been pruned, so the draft keeps its old name. Any other failure of that lookup has the same effect.

**Left to try.** Nothing has been built. The rename's answer could name the inodes that it moved and replaced. Or, if that lookup fails, the draft could follow when the new name now has its inode.

**Test.** `paused-rename-leaves-its-writer-behind.py`, which is expected to fail.
