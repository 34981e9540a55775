# 3146: under overload a mount and Python said `EROFS`

**Found by** the author of the fix of [2306](2306-load-alone-got-writes-refused.md), of which it was a part.

**Showed.** By reading. `EROFS` says that the primary or the storage is out of reach, which load alone must never cause (Q2).

**Cause.** The client tells overload from an outage. But five places in the mount, its `write`, and Python's `before_write` turned every "retry" into a refusal.

**Fix.** Those places ask the client whether it has lately met overload, and then say `EAGAIN`. `write` says `EBUSY`, since an unbuffered file of Python takes `EAGAIN` for no error. Python's exception carries the client's verdict.

**Options that lost.** A `write` that waits until the load has passed keeps its inode locked, and with that any rename of the file. `ETIMEDOUT` would say that it may have happened.

**Cost.** An outage that begins within 10 s of overload can get these errors at first.

**Tests.** `only_an_outage_is_erofs_and_no_write_says_eagain`, and `test_overload_is_no_refusal`. Neither overloads a real mount.
