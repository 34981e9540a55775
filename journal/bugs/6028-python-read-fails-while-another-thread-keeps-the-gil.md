# 6028: a Python read fails while another thread keeps the GIL

**Open.** No fix has been tried.

**Found by** a tester of the clients.

**Shows.** On a healthy cluster, a read says that too many of the file's blocks are damaged or out of reach, and a `mkdir` gave `EROFS` (Q2).

**Cause, by reading.** Every 50 ms each calling thread stops polling its call to take the GIL, while the call's deadlines run (`python/src/process.rs`).

**Fix left to try.** Wake only the main thread, and run its work on the runtime, as for 6020.

**Test.** `6028-python-read-fails-while-another-thread-keeps-the-gil.py` is expected to fail.
