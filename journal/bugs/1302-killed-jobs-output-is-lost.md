# 1302: a job that got SIGTERM lost all that it had printed

**Showed.** `job > out` under a time limit, or `timeout 1 monitor > f`, left the last run's output. On a local disk the new output stays.

**Cause.** Our own rule, that a killed writer saves nothing however the file reached it.

**Fix.** A redirection is a stream, saved at its writer's death and every two seconds. See [private files and streams](../private-files-and-streams.md).

**Test.** `1302-killed-jobs-output-is-lost.py`, `a_killed_program_leaves_what_it_has_printed`, and `jobs_that_fail` in the corpus.
