# 333: a close saved nothing, through `io_uring` or after a thread's id was used again

**Showed.** `333-io-uring-direct-close-saves-nothing.py` and `333-reused-thread-id-close-saves-nothing.py`.

**Cause.** A ring's direct descriptor is closed without a `FLUSH`, and a draft that was never flushed was taken for an open that had failed. And a thread that had written was remembered by its id alone.

**Fix.** What was changed through a handle since its last flush is saved at its `RELEASE`. So is a draft that a ring's worker opened. A remembered thread is checked to be in the same process still.

**Test.** The scripts.

**Cost.** One `stat` in `/proc` for each write. The kernel does not wait for a `RELEASE`, so that save comes just after the close has returned, and cannot fail it. This also saved
the file of a killed process, until [703](703-killed-io-uring-writer.md).
