# 6020: a save in a signal's handler hangs for good

**Open.** No fix has been tried.

**Found by** a tester of the clients.

**Shows.** The signal comes while the main thread's write waits for the registry. With a timeout of 5 s, the handler's `pipe_file` still hangs after 45 s, and neither file is saved (P6c).

**Cause, by reading.** `wait` (`python/src/process.rs`) runs handlers while the call's future is parked with all that it holds. Here that is the lock `Open::asking`, whose wait has no deadline. Bug 221 was the same for one file's mutex.

**Fix left to try.** Run the work on the runtime, and park only its handle. That mends 6028 too.

**Test.** `6020-python-save-in-a-signal-handler-hangs-for-good.py` is expected to fail.
