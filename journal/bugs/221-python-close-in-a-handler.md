# 221: `close` in a signal's handler hung

**Showed.** A job that closed its output on SIGTERM never ended.

**Cause.** The handler ran within a `write`, and waited for the lock that this held.

**Fix.** A call that enters a file again raises `RuntimeError`, as Python's own files do. Other threads wait their turn, so a second `close` cannot return before the first has saved.

**Test.** `221-python-close-in-a-signal-handler-hangs.py`.

**Cost.** A lock for each `write`.

**A hole.** A handler that closed or wrote a compressed file while its compressor was at work had a garbled file saved. That raises too now, and so does the close after any write that was cut short:
`test_a_handler_that_interrupts_a_compressor_garbles_no_file`.
That at first refused another thread's write too, which `bz2` and `xz` had allowed. Threads now wait for one another: `test_threads_that_write_one_compressed_file_wait_for_one_another`.
