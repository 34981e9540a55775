# 603: `program | tee f | head` left no `f`

**Cause.** SIGPIPE ends `tee`, and death by a signal saves nothing.

**Fix.** A process named `tee` that SIGPIPE ends counts as having exited.

**Why only `tee`.** Counting every SIGPIPE as an exit would need no special case. But then `train | head` would replace a whole checkpoint with half of one, if the program printed while it wrote.
Nothing but the program tells those two apart. So `awk` or `sed` that writes a file in the middle of such a pipeline still saves nothing.

**Test.** `tee_leaves_its_file_when_its_reader_has_had_enough`.

**Cost.** None.
