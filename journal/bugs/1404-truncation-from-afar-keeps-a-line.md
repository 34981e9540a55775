# 1404: a truncation from another region keeps a line that its region has not seen (open)

**Shows.** The primary runs `echo old >> f`, which creates `f`. Within the region's lag another region runs `job > f 2>&1`. The file then has `old` and the job's output.
Without `2>&1` the close gives `ESTALE`, which a shell ignores, and the output becomes an unfinished version.

**Cause.** It came with [the create that returns before the primary answers](../one-trip-from-afar.md), and the code before that passes the script. The primary cannot tell whether the append came before the open returned, and must go, or after, and must stay.

**The choices.** To drop the line can lose a confirmed append. To wait in the open makes `> f` take two round trips again, with the directory locked for one. For now the line stays.

**Test.** `truncation-from-afar-keeps-a-line-that-it-has-not-seen.py`.
