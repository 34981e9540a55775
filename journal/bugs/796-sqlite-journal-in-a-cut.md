# 796: SQLite could not read a database with a journal in a cut

**Showed.** With `journal_mode = persist`, each query in a region that was cut off gave "disk I/O error".

**Cause.** If there is a journal, SQLite asks with `F_GETLK` whether anyone is writing. That needed the primary.

**Fix.** If the primary cannot be asked, the holder of a shared lock that was granted without it is told only of its own mount's locks. SQLite then looks into the journal.

**Test.** The script.

**Cost.** That holder is not told of another mount's lock. By reasoning, a cut that comes in the middle of a commit still leaves a journal that the reader cannot roll back, and an error.
