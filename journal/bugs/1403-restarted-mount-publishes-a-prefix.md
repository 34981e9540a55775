# 1403: a restarted mount published a prefix that another mount had yet to complete

**Showed.** A test of a stream that outlasts its mount failed in 4 runs of 7 on a busy machine. It was first "mended" by giving each mount its own spool. A second reader saw that a shared spool is the default.

**Cause.** A running mount takes up what an ended one has left, within 10 s. The ended mount's successor then knew nothing of the stream, and `mv tmp final` put the saved prefix over the good file.

**Fix.** A mount reads the spool's notes at its start, and refuses to rename output that another mount holds while its note exists.

**Left.** If the other mount's save fails for good, the note goes, and the successor does not hear of the failure. No mount on another machine ever did.

**Test.** `restarted-mount-publishes-what-another-has-yet-to-complete.py`.
