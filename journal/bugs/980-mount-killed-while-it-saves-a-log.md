# 980: a log dies with a mount that is killed while it saves it

**Open.** It is what the fix of [834](834-pending-log-and-a-killed-mount.md) leaves.

**Showed.** `log-dies-with-a-mount-that-is-killed-while-it-saves.py`: a job exits with 0 while storage is down, and its mount is killed before that save has timed out. The kill during the save's request is known only from reading.

**Cause.** A log gets its note in the spool only once a save has failed, and loses it before each new request, so that no line is saved twice.

**Left to try.** Neither has been tried. Write the note once a first try has taken a second. And have the client hand out its request before sending it, so that the note can hold that as in doubt.

**Test.** The script, which is expected to fail.
