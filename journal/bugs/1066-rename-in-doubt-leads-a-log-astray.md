# 1066: a rename in doubt took another file's log along, which then got `ESTALE`

**Showed.** In the review of [1032](1032-paused-rename-leaves-its-writer-behind.md). Another machine rotated an open log. The log's mount then renamed the new file of that name, and an outage began just after the answer.
The log's next save gave `ESTALE`, where its lines should have followed their file.

**Cause.** In doubt every draft of the source goes to the new name. A log finds its file by the history of its name, and this file had never had that name.

**Fix.** Until its next save the draft remembers the names that it has left in doubt, and looks for its file from those too.

**Test.** `1066-rename-in-an-outage-leads-a-rotated-log-astray.py`.

**Cost.** None. Since [1112](1112-note-without-the-rename.md) those names are in a log's note in the spool too.
