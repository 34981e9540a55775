# `fsync` confirmed lines that a link had dropped

**Found by** the review of f470ff93.

**How it showed.** A process appended a line, and another mount linked the log for a few seconds. Every `write`, the `fsync` and the close returned 0, and the line was missing.

**Cause.** The save that met the link set the lines aside, which left the draft clean, and told only its own caller. That was mostly the periodic save, which has nobody to tell.

**Fix.** The lines wait for the link to go, as they do for room. Only an `fsync` or a close that still meets the link sets them aside. That marks each process and each open file that wrote any, and each gets `EPERM` once.
The flags that said whether a draft can be saved are now one type in `draft/fate.rs`, which also has the one function for a refused write and the one by which unsaved bytes leave.

**Options that lost.** Only recording the error would still cost a log its lines at every `cp -al`. Waiting for ever would have a close say `ETIMEDOUT` of lines that a lasting link never lets in. Neither was built.

**A failed attempt.** In 27f84a70 any writer's close took the open file's error, so a child's exit used up what its parent was to hear. And a closer whose own lines were all saved got `EPERM` for another's.

**Cost.** A log that waits asks the primary every two seconds.

**Tests.** `1901-fsync-confirms-lines-that-a-link-has-dropped.py`, and `each_writer_hears_of_the_lines_that_a_link_has_cost_it`.
