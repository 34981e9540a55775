# 790: a killed program left half a file, if its shell had written the version before

The mechanism of this fix has gone. [Private files and streams](../private-files-and-streams.md) has the rule that holds now, and what became of the tests.

**Showed.** `killed-program-is-saved-by-a-shell-that-wrote-before.py`, and `echo old > f; program > f` in dash while something kept the first draft open. It came with the fix of [304](304-output-of-ended-workers.md).

**Cause.** An opener that "closes having written" answers for its dead workers. What it had written before it truncated the file counted too.

**Fix.** An open with `O_TRUNC` starts its process afresh. Its close or `fsync` gives `ECANCELED`, as a first opener's does.

**Test.** The script, the table in `close/tests.rs`, and the model. One row of the table, from 302, changed from `Save` to `Cancel`.

**Cost.** None.
