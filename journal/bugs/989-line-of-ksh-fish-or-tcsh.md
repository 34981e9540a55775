# 989: `echo >> log` in an outage was lost under ksh, fish and tcsh

**Showed.** By trying the fix of 321 with other shells. Each exited with 0, and only fish printed anything.

**Cause.** They take back a redirection by `close`, where bash, dash, zsh and busybox use `dup2`. So they counted as told, and their lines were taken back.

**Fix.** The close of one of these programs counts as unheard. It goes by the name of the executable: a program that checks its close makes the same calls, and its refused lines must never be saved.

**Test.** `line-of-ksh-fish-or-tcsh-is-lost-in-an-outage.py`.

**Cost.** One more look into `/proc` at a log's close.
