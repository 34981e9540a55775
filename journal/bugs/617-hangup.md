# 617: a mount ended with nothing in its log

**Showed.** Once, in an audit. We did not repeat that run. SIGHUP was the suspect, and the mount had no handler for it.

**Fix.** A mount logs SIGHUP and goes on, so that other users' unsaved files do not go with the terminal of whoever mounted.

**Test.** `a_mount_outlives_a_hangup`.

**Cost.** None.
