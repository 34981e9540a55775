# 602: DuckDB processes that took turns lost commits

**Showed.** Of 41 commits by two processes, 33 were there on one mount and 39 on two. None was lost on a local disk.

**Cause.** By `strace`: DuckDB reads the header, closes the file, opens it again, locks it, and does not read the header again. That is a race on any file system, and a mount widens it from microseconds to many milliseconds.

**Fix.** The mount remembers the version that each thread last read and closed, for as long as the thread lives. An `fcntl` lock on the whole file that does not wait is refused, once, if that version is no longer the newest. DuckDB reports
a conflicting lock, as it would have a moment earlier.

**Test.** `duckdb_loses_no_commit_of_processes_that_take_turns` and `one_try_for_a_lock_fails_if_what_its_thread_has_just_read_is_out_of_date`.

**Cost.** Such a call is refused although the lock is free, even if the writer in between took no lock. The model allows that case.

**Failed attempts.** A memory of five seconds did not outlast a stall between the read and the lock. With only the fixes of 309 to 313, 35 and 37 of the 41 were there.

**Other programs.** One that reads before it locks by other calls, or waits for its lock, is not refused. It loses updates on a local disk too: 48 of 200 in one run, against 100 on two mounts.
DuckDB kept all 47 commits of three processes with `ATTACH`, with four threads, and with a write-ahead log left behind.
