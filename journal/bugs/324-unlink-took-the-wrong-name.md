# 324: an unlink took the name from a draft that it had not removed

**Showed.** After an unlink in a lagging region that hit another file, or one that was refused, a writer's `fsync` and close returned 0 and saved nothing.

**Cause.** Which drafts lost their name was decided by the lookup before the unlink, and a new file lost its name before its claim was released.

**Fix.** A draft's name changes last of all. After an unlink or rename the mount reads what the name held just before the change's own time, and goes by that.

**Test.** `324-unlink-in-a-lagging-region-orphans-a-writer.py` and `324-refused-unlink-drops-the-file.py`.

**Cost.** One more lookup for each name that is removed or renamed while it is open to write on that mount.
