# 311: a lock was given up before the data that it stood for was saved

**Showed.** Counts under a lock file were lost, and a reader rolled back an SQLite commit whose truncated journal was unsaved.

**Cause.** An unlock saved only the file that was locked.

**Fix.** The end of an exclusive lock first saves every draft that its process has written to or emptied under the lock. A file that the process has locked too is left
to that lock, since it may be a database in the middle of a commit. The kernel reports the last close of a `flock` late and without a process, so each close of such a descriptor saves.

**Test.** Both scripts, `however_a_lock_ends_its_holders_other_files_are_saved_first`, and the model.

**Cost.** A process that ends an exclusive lock while it is writing an unrelated file publishes what it has written so far, as `fsync` would. If it is then killed, that version stays.
An unlock can return another file's error. The end of a shared lock saves nothing.
