# 1028: a set-id bit that another mount sets outlasts another user's write (open)

**Shows.** Root opens a file to write, and hands the descriptor to another user. Another mount sets the set-user-id bit, and then that user writes. The saved file has the bit. A local disk clears it.

**Cause.** The fix of [963](963-set-id-bit-survives-a-write.md) goes by the mode that the draft knows, and the save is root's.

**Not tried.** A lookup before each such write would slow the log of every service that drops its rights, and can lag. A sure fix has the save itself say that another user wrote, which changes the wire and the log.

**Test.** `set-id-bit-from-another-mount-outlasts-a-write.py`.
