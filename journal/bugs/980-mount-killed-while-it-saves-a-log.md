# 980: a log died with a mount that was killed while it saved it

**Showed.** `980-log-dies-with-a-mount-that-is-killed-while-it-saves.py`: a job exits with 0 while storage is down, and its mount is killed before that save has timed out.

**Cause.** A log got its note in the spool only once a save had failed, and lost it before each new request, so that no line was saved twice ([834](834-pending-log-and-a-killed-mount.md)).

**Fix.** The note is a write-ahead log. It is written before each save of a log, and the client hands out each request before it sends it (`Writer::save_recorded`). The next mount cancels that request, which
tells it the outcome, and saves the lines if it had not run. Taking a refused writer's appends out of the spool keeps a note too: it first leads to a copy of the others' lines.

Until a save has failed the note is not synced, and holds for one boot: a power cut ends the writer before its close returns, and could bring back a note that had been replaced.

The appends of a caller who waits in `close` or `fsync` are noted as refused, since it gets an error if the mount dies. If there are no others, no note is written.

**What a killed mount still loses** is lines that it had not begun to save: those of the last two seconds, if their close had not reached it. No save was owed yet. To keep them too would double the lines
of every writer whose close then fails and who writes them again. For that reason too, a log's close that fails because the mount has died says nothing about lines that a periodic save had begun on.

**Test.** The script, and `980-log-is-saved-once-wherever-its-mount-dies.py`. By hand we slowed the mount's calls on the spool and killed it at 38 random moments, 14 of them while a close was being refused. Each log was right.

**Cost.** `echo >> log` took 4.3 ms where it had taken 2.8, in a debug build on a busy machine. A log's save writes its bytes and two notes to the spool, unless its only writer waits for the result. A close or `fsync` of a log looks at its caller's system call. Notes begin with a new line, so one
that an earlier build has left is kept as an unsaved file.
