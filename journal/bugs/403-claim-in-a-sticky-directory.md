# 403: a rename took another user's claimed name in a sticky directory

**Showed.** A user renamed his file onto the name that `mkstemp` had given another.

**Cause.** What may replace was not checked against a claim.

**Fix.** A live claim counts as its holder's file for the sticky bit: in moves of files and directories, replacing saves and restores.

**Test.** `403-exclusive-file-replaced-in-a-sticky-directory.py`.

**Cost.** None.
