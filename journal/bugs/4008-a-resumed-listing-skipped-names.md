# 4008: a listing that was resumed on a new descriptor skipped names

**Showed.** An NFS server lists a directory a page at a time: it opens it, seeks to the last offset, reads and closes. If its client removed each page, as `rm -r` does, half of the names were never listed.

**Cause.** An offset counts the names in one open's snapshot, and a new open takes a new snapshot.

**Fix.** An open that has not begun its listing gives `ESTALE` for any offset beyond `.` and `..`.

**The option that lost.** An offset could name its snapshot, or hold a hash of the last name. That needs more than 31 bits, and `readdir` then fails with `EOVERFLOW` in a 32-bit program. With fewer bits two names can collide, and the skip is silent again.

**4222, of the same kind.** `/.snapshots` was read anew for each call, so deleting snapshots during a listing skipped others, on one descriptor too. Each open now keeps its list (`snapshot/rosters.rs`). Within a snapshot names never change, so any offset is good there.

**Cost.** A server that opens the directory for each page cannot list more than one page.

**Test.** `4008-listing-resumed-on-a-new-descriptor-skips-names.py`, for both.
