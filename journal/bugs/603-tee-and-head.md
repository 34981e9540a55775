# 603: `program | tee f | head` left no `f`

The mechanism of this fix has gone. [Private files and streams](../private-files-and-streams.md) has the rule that holds now, and what became of the tests.

**Cause.** SIGPIPE ends `tee`, and death by a signal saves nothing.

**Fix.** A process named `tee` that SIGPIPE ends counts as having exited. That left out `tee` under another name, `awk`, `sed` and scripts, which we saw fail for the first of them. So does now any process whose output was
a pipe and whose input no device when it opened the file, and that has since written as much to the file as elsewhere, within a factor of two (`close/filter.rs`).

**Why not every SIGPIPE.** Counting every SIGPIPE as an exit would need no special case. But then `train | head` would replace a whole checkpoint with half of one, if the program printed while it wrote.
That would break M2, and no call has confirmed those bytes. So a filter that keeps only a selection, or whose input is a terminal, still saves nothing, as M2 says. The name stays as a rule of its own for `tee` with several
files or a terminal.

**A hole in that fix.** It saved the half file of a program that was sent SIGPIPE, got it from a socket, or wrote from memory while it printed as much (`sigpipe-saves-half-a-file.py`). Now the process must have died
in a write to its standard output, if it has one thread, and must have read what it kept, but for the 64 KiB that it may have read before its open.
GNU awk sends itself the signal after such a write has failed, and lost its file by this rule. It is now known by its name (`603-gnu-awk-leaves-no-file-before-head.py`).
A filter that writes over 64 KiB more than it reads saves nothing, as M2 says.
No exact rule can replace this one. A filter and a program that prints a report of each piece that it converts can make the same calls with the same lengths, and the mount never sees what went down the pipe.

**Test.** `tee_leaves_its_file_when_its_reader_has_had_enough`, and `603-filter-leaves-no-file-when-its-reader-has-had-enough.py`.

**Cost.** An open to write looks at its caller's standard streams. Another program in such a pipeline, whose half file happens to be about as long as what it has printed, has it saved ([981](981-half-under-a-lock-or-a-job.md)).
