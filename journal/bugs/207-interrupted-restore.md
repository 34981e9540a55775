# 207: an interrupted `restore` stranded the rest

**Showed.** It exited with 69 over a half-filled directory. A second run said "exists", and after removing the half only the half came back.

**Cause.** Nothing marked the directory as unfinished.

**Fix.** Until its last step the directory has mode 1700, and a second run goes on filling such a one. If it has been removed, its files are joined with those of the directory that it was restoring. Each run lists what was removed as of the removal, so all find the same. The exit code is that of 215.

**Test.** `207-interrupted-restore-strands-the-rest.py`, `library::an_unfinished_restore_is_finished_even_after_it_was_removed`.

**Cost.** The names of the whole tree are held in memory.

Filling a hidden directory and renaming it at the end was considered. It would leave an invisible half behind.
