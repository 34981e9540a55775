# 221: `close` in a signal's handler hung

**Showed.** A job that closed its output on SIGTERM never ended.

**Cause.** The handler ran within a `write`, and waited for the lock that this held.

**Fix.** A call that enters a file again raises `RuntimeError`, as Python's own files do. Other threads wait their turn, so a second `close` cannot return before the first has saved.

**Test.** `python-close-in-a-signal-handler-hangs.py`.

**Cost.** A lock for each `write`.
