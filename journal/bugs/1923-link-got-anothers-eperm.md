# An owner's `link` got the `EPERM` of another's append

**Found by** the review of f470ff93.

**How it showed.** A log had an unsaved line when another mount linked it. The owner's next `link` or `rename` of it gave `EPERM`.

**Cause.** Both calls first save the log, and passed that save's error on.

**Fix.** Such lines now [wait](1901-a-link-dropped-a-logs-lines.md), and their writers hear if they are given up. So a stranger's call goes on ([a writer's does not](2601-rename-without-the-last-lines.md)), and the lines go along with the file. No other design was tried, and this one costs nothing.

**Tests.** `1923-owners-link-gets-the-eperm-of-anothers-append.py`, and `each_writer_hears_of_the_lines_that_a_link_has_cost_it`.
