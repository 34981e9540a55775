# 1403: a restarted mount published a prefix that another mount had yet to complete

**Showed.** A test of a stream that outlasts its mount failed in 4 runs of 7 on a busy machine. It was first "mended" by giving each mount its own spool. A second reader saw that a shared spool is the default.

**Cause.** A running mount takes up what an ended one has left, within 10 s. The ended mount's successor then knew nothing of the stream, and `mv tmp final` put the saved prefix over the good file.

**First fix.** A mount read the spool's notes at its start, and refused to rename output that another mount held while its note existed. But the note also goes when the save fails for good. And a mount
that was already running, or that was restarted after its own save had failed, knew nothing.

**Fix.** What one mount knows of a prefix is now a mark in the spool, at a path that follows from the file's place (`draft/prefixes.rs`). It is written when the stream's save first fails, says "pending" or
"cut short", and names the saved version, so a file that is written anew is free. Each rename costs one failed `open`. The scan at the start is gone.

**Left.** A mount on another machine does not know. Marks are not synced: a power cut ends the job that would rename, too.

**Tests.** `1403-restarted-mount-publishes-what-another-has-yet-to-complete.py`, and `no_mount_of_a_spool_renames_the_prefix_of_a_stream_that_has_failed_for_good`.
