# 1112: after a mount's crash, a log was saved under the name that its file had left

**Showed.** A log was opened with `O_TRUNC`. Before its first save another process on that mount renamed it, and the mount was killed. The next mount made a second file of the lines under the old name,
and the renamed file kept the bytes that had been truncated.

**Cause.** The note in the spool was written before the rename and not again until the next save. It had no place for the doubt of [1032](1032-paused-rename-leaves-its-writer-behind.md) and 1066 either.

**Fix.** The note has the doubt and its names, from before the request is sent ([1111](1111-unknown-rename-undone-by-a-writer.md)). It is written again once the outcome is known.

**Test.** `1112-log-is-saved-under-its-old-name-after-a-crash.py`.

**Cost.** The note's format is now 3, and no other is read ([1113](1113-unreadable-note-passed-over.md)). A rename or removal of a log with unsaved lines writes its note twice more.

The script watched for the rename with `stat`. Once that waited for word from the other region, the log was nearly always saved before the kill, and the script could not tell. It now uses `cat`.
