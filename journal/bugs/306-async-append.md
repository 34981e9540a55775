# 306: one large append through `io_uring` was saved with its pieces shuffled

**Showed.** `306-async-append-is-shuffled.py`.

**Cause.** With `FUSE_ASYNC_DIO` the kernel sends all pieces of one asynchronous write at once. The mount appended them as its threads got them.

**Fix.** The mount no longer asks for that flag, so the pieces come one after another.

**Test.** The script.

**Cost.** Asynchronous reads and writes of a draft, and `O_DIRECT` reads, no longer overlap within one call. Not measured.
