# 1028: a set-id bit that another mount set outlasted another user's write

**Showed.** Root opened a file to write, and handed the descriptor to another user. Another mount set the set-user-id bit, and then that user wrote. The saved file had the bit. A local disk clears it.

**Cause.** The first fix of [963](963-set-id-bit-survives-a-write.md) went by the mode that the draft knew, and the save is root's.

**Fix.** The save says whether a user other than root has changed its bytes (`Opened::has_unprivileged_write`). The shard then clears the bits in the same step as it takes the bytes, as for any save that is not root's. The `chmod` of 963 is gone.
A `chmod` of the draft that names a set-id bit after that write is meant for those bytes, so it takes the flag away.

**Ruled out** by reading, for want of a new field. A lookup before the write can lag. The writer may have no right to save. A `chown` to the same owner within the save clears the bits, but it either undoes another mount's `chown` or gives way to it.

**Test.** `1028-set-id-bit-from-another-mount-outlasts-a-write.py`, `another_users_write_clears_set_id_bits_that_roots_draft_has_not_seen`.

**Cost.** One byte in a mount's save, on the wire and in the log, and in the note of a pending log, whose format is now 2.
Root's draft now behaves as any other user's. A bit that is set between the write and the save, by a process that sees the old bytes, is cleared too. A truncation that leaves the size as it is saves nothing, and so clears nothing.
