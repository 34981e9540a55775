# 318: one appended line, or a rename elsewhere, ended a job's log

**Showed.** After a stranger appended to a job's `> log 2>&1`, or another mount renamed its `>> log`, all later lines were lost.

**Cause.** The save had to follow exactly the last version under the same name, and its `ESTALE` went to the log itself.

**Fix.** A log that has only grown is saved as an append when it meets another version, and its writer's next bytes go after the other's. If its file has left
the name, the mount asks the cluster where it went, and goes on there. A log that was removed, or was moved and then stayed silent for the retention period,
still ends with `ESTALE`.

**Test.** `318-one-appended-line-ends-a-jobs-log.py`, and the mount's model.

**Cost.** One refused save for each move, and for each time that a stranger appends.
