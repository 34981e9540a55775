# 329: the directory of a running job was removed as empty

**Showed.** `find -type d -empty -delete` removed the directory of a job's unsaved output. The job exited with 0 and had no output.

**Cause.** A new file is hidden from strangers until it is saved, and `rmdir` counted only its caller's own.

**Fix.** On one mount, `rmdir` and a rename over a directory count every new file. Between machines a claim now keeps its directory, and a create first claims a secret name there
(`mount/src/draft/occupancy.rs`). That one claim serves all of a user's new files in the directory. It is renewed each second while there are any, and given up within 200 ms of the last.
Whoever would remove the directory waits: for the claim to end, or for two renewals, of which the second must have been sent after the wait began. Only then is it `ENOTEMPTY`.

**Test.** `329-directory-of-a-running-job-is-removed-as-empty.py`, `329-directory-with-an-unsaved-file-stays-only-that-long.py`, and `a_directory_stays_while_its_occupant_shows_that_it_lives` in the simulator.

**A changed test.** `what_was_not_saved_is_logged_counted_and_kept` used this bug to make a save fail. Its mount now has `--locks local`, and its assertions are the same.

**Cost.** Two more writes for a create in a directory where the mount has had no new file for 200 ms, and one each second while it has any. The create waits for the first, outside the primary
alongside its check of the path. In an outage it waits until that is known, 10 s at most, and goes on. A directory that lists nothing can give `ENOTEMPTY`, after up to 2 s.
One that a dead or cut-off mount had occupied cannot be removed for 30 s. `No::Occupied` and `Fact::Occupied` are new on the wire and in the log.

**A hole.** The last renewals of two holders, both on their way when their writers were killed, counted as two and gave a false `ENOTEMPTY`. The second must now also come a whole period after the wait began.
Test: `the_last_renewals_of_two_occupants_do_not_keep_a_directory` in the simulator.

**Limits, which break no promise.** A mount that is silent for 30 s loses the directory, as it does its locks: no region may hold the others hostage. One with `--locks local` never has it. The writer's close then gives
`ENOENT`, so P1 has promised nothing, and the bytes stay in the spool. A user who may write a directory can keep even root from removing it, by keeping a new file open there. That `ENOTEMPTY` is true, and on a
local disk the same user can keep creating files. Root can still move the directory away, which frees its name, or end the process.
