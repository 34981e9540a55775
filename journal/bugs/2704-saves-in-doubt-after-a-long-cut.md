# After a long cut, a save in doubt was doubled or dropped

**Found by** a tester of the core.

**How it showed.** A cut lasted over ten minutes, and every last `fsync` and close returned 0. A line that had never arrived was dropped, since another machine had appended the same bytes. One that had arrived was appended again, since the log had been updated in place. A new file that a consumer had moved away was created again.

**Cause.** The cluster forgets an outcome after ten minutes. [The fix of 601](601-log-in-a-long-cut.md) then guessed from the present file, and took equal bytes for its own.

**Fix.** `client/src/forgotten.rs` searches the versions from the time in which the request could run, along the file's moves. A whole version has the save's id. An inline append stores no id, but the key of its tail has always been a hash of that id, the key before and the time. So the writer works the key out again, and is not misled by an equal line, even one of the same second. A tail keeps its times for ever, so a log that has not been rewritten needs no history. If the search cannot tell, the draft ends with `ETIMEDOUT`, and its bytes become an unfinished version. A request is now noted in the spool with its deadline, which bounds the search. Nothing that a server stores or does has changed.

**Options that lost.** Neither was built. Keeping outcomes while a region is away needs a new log entry, and helps neither a single machine that is cut off nor a mount that is restarted. Taking an equal line from the request's few seconds for one's own fails just where it matters: ranks that all print `done`.

**Cost.** About 35 local reads for each append of the same length in those seconds, once. A save that is in doubt for longer than the history lasts, and is not found, now fails where it was repeated.

**A second fix.** Another writer can create the file, this save go into it, and the file leave the name again, all within the request's few seconds. The search did not meet that file, so the save was repeated. It now lists the versions that left the name in those seconds, by a move too, and searches back from each. That takes leave to list the directory: without it such a save ends as unknown. A server of 0.2.0 does not list the moves.

**Test.** `2704-saves-in-doubt-are-doubled-or-dropped-after-a-long-cut.py`, and `a_save_whose_answer_is_forgotten_is_found_in_the_file` and `a_forgotten_save_is_found_in_anothers_file…` in the simulator.
