# 303: what `/proc` did not show was taken for success

**Showed.** `4420-killed-writer-is-saved-when-mount-lacks-descriptors.py` and `303-killed-writer-saved-without-ptrace.py`.

**Cause.** A process that could not be looked at counted as gone, so its close saved nothing and its death went unnoticed. A hidden exit status reads as 0.

**Fix.** An open or a write fails with `ESRCH` if its process cannot be looked at. So does a close with anything unsaved, unless the file is a log, which is saved. Spools leave a quarter of the
mount's descriptors free, so that one user's files cannot bring that about. Where the exit status is hidden, the task flag `PF_SIGNALED` decides. A normal exit sets that flag on the other
threads, so an untraceable process with several threads may only append. If its descriptors cannot be seen, an opener's close saves.

**Test.** The scripts, `a_mount_that_may_not_trace_a_writer_tells_its_exit_from_its_death_or_refuses_it`, and the table in `close/tests.rs`.

The release still saved what such a close had refused: [4420](4420-a-killed-writer-was-saved-once-when-the-mount-lacked-descriptors.md).

**Cost.** A mount without `CAP_SYS_PTRACE` refuses other users' threaded writers. One that starts threads only after its first write, and exits without closing, may be taken for killed.
Its bytes are then kept in the spool, as are those of a killed process whose standard error could not be seen.
