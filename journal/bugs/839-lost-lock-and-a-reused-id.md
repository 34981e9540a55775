# 839: a daemon wrote under a lost lock once its starter's id had been reused

**Showed.** `a_lost_lock_file_stops_every_write_of_its_holders_and_of_nobody_else` failed once, on a machine that used up its process ids in half a minute. The script then showed this cause.

**Cause.** A `flock` is taken for that of whoever has its file open, once the processes that opened and took it have ended. A stranger with one of their ids looked like that process, so [798](798-lost-lock-file.md) guarded the stranger's writes instead of the daemon's.

**Fix.** A lock forgets a process at the flush of its exit, or within two seconds if it had closed the file before.

**Test.** The script.

**Cost.** A look into `/proc` for each lock every two seconds.
