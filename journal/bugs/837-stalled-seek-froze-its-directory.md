# 837: a stalled `SEEK_END` kept its file from being renamed

**Showed.** A file had grown, and storage was down. `lseek` to its end never returned.

**Cause.** Since 308 it waited for the length as a read does. But the kernel keeps the inode locked for it, so a rename waits too, with both directories locked, as in 331.

**Fix.** It gives `EAGAIN` after the timeout. The request is the same as a read's, so the mount looks at the thread's system call then.

**Test.** `a_seek_to_an_end_that_is_out_of_reach_gives_up_and_lets_a_rename_go_on`.

**Cost.** Such a seek fails in an outage that it used to sit out. One whose thread the mount may not trace waits as before.
