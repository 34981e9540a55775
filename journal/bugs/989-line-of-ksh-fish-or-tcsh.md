# 989: `echo >> log` in an outage was lost under ksh, fish and tcsh

The mechanism of this fix has gone. [Private files and streams](../private-files-and-streams.md) has the rule that holds now, and what became of the tests.

**Showed.** By trying the fix of 321 with other shells. Each exited with 0, and only fish printed anything.

**Cause.** They take back a redirection by `close`, where bash, dash, zsh and busybox use `dup2`. So they counted as told, and their lines were taken back.

**Fix.** The close of one of these programs counts as unheard. It goes by the name of the executable: a program that checks its close makes the same calls, and its refused lines must never be saved.

**Holes in the first fix.** dash closes its old output by `close` at `exec > other`, and lost its lines (`988-close-says-refused-of-lines-that-arrive.py`). And a shell got `EROFS` for lines that were saved.
Now every known shell counts, also with a version in its name or after an upgrade has removed its program, and gets `ETIMEDOUT`. So the name only chooses between two true answers.

We looked for a rule without names. To keep the lines of whoever exits with 0 after a refused close would save those of a program that has handled the error. To keep everybody's, and always say `ETIMEDOUT`,
would double the lines of every writer that tries again.

**Test.** `989-line-of-ksh-fish-or-tcsh-is-lost-in-an-outage.py`.

**Cost.** One more look into `/proc` at a log's close.
