# 304: a job exited with 0, and its workers' output was dropped

The mechanism of this fix has gone. [Private files and streams](../private-files-and-streams.md) has the rule that holds now, and what became of the tests.

**Showed.** `304-output-of-ended-workers-is-dropped.py`.

**Cause.** Any killed writer left the draft unfinished, and only a process with unsaved writes of its own could save that.

**Fix.** If the dead had only inherited the file, their job answers for them: the opener, or an ancestor of them all, since dash opens the file for the job. The draft is saved when the job exits
with 0, or closes having written. A killed process that opened the file itself still leaves nothing, and nor is a draft saved in this way after somebody has heard `ECANCELED`.

**Test.** The script, `a_job_that_ends_well_leaves_the_output_of_the_workers_that_it_has_ended`, the table in `close/tests.rs`, and the model. The table had a row in which the parent's close
returned 0 and saved nothing. That was this bug, and the row now has the child open the file itself.

**Cost.** A script that ignores the death of its step and exits with 0 now leaves that step's partial output, unless [815](815-killed-writers-half-is-saved.md) applies. A job that prints nothing, ends a child and exits with another status still leaves the old file.
