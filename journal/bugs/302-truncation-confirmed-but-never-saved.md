# 302: `fsync`, `close` or `truncate` returned 0, and the truncation was dropped

**Showed.** `302-truncation-confirmed-but-never-saved.py`, in three ways.

**Cause.** `O_TRUNC` counted as nobody's change. A close waited for a descriptor from any other open. `truncate` by name changed a draft that was open, and saved nothing.

**Fix.** A truncation is its process's unsaved change, which a close saves or fails for. The one close that waits is that of a redirection, after which the process still has a descriptor
*from the same open*. `/proc` shows only the mode of an open, so once a process has had two opens with one mode, each of its closes saves. `truncate` by name always saves. `O_TRUNC`
no longer makes the mount forget that other processes have written.

**Test.** The script, `a_truncation_is_saved_by_its_own_close_whatever_else_the_process_has_open`, the table in `close/tests.rs`, and the model, which has the new rule.

**Cost.** Each open to write looks at its process's descriptors. `exec 3> f; echo a > f` shows an empty file for a moment.
