# 301: every close returned 0, and a truncation was not saved

**Showed.** `301-truncation-unsaved-after-every-close.py`, and the model's seed 514, for which the model had been loosened.

**Cause.** An opener's close waited for its last descriptor, and descriptors were recognised by `st_ino`. All drafts of a file share that.

**Fix.** `name_to_handle_at` on a link in `/proc/PID/fd` gives the kernel's node id, which is one draft's alone. A close waits only if a descriptor with that id is seen. The same
look says whether a draft is standard error, so another draft of the file no longer makes it a log.

**Test.** The script. The model has lost both excuses.

**Cost.** One `unsafe` system call.
