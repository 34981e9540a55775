# 1012: a write that the mount cannot see is told no by its region's past (fix withdrawn)

This is the part of [952](952-write-in-a-cut-is-told-no.md) that needs no cut. It is now a stated limit, in [limits.md](../../docs/limits.md).

**Shows.** As 934, where the mount may not trace the caller, has `--no-prefetch`, or is called through an `io_uring`, by a 32-bit program or by `bind`.

**Cause.** FUSE sends the same lookup for `stat` as for `unlink`, and the kernel answers by itself if the name is missing or taken.

**The fix that was withdrawn** (`dd7b52ad`). Only a call that was seen to read could be answered from the past. Before each lookup of any other, the region caught up with the primary.
That made every name in every path of such a caller cost a round trip, and such callers are most of those on a mount that is not root's. To catch up only before a miss was cheaper, but left 10 of 10 false `EEXIST` from `mkdir`.

**Why it went.** What it bought was the errno of a call that changes nothing. The kernel's no is the result of a lookup, and a lookup outside the primary may lag.
What protects data is elsewhere, and stays: a write that reaches the mount carries its path to the primary, and a directory's path is checked when it is entered or opened (`fs/holding.rs`).
A call that is *seen* to write still catches up before a no. The price is that an unseen `rm -f` of a file that is younger than the region's lag leaves that file, and says nothing.

Untraced `ls -l` of 100 files, from a region 100 ms away, three runs each on a busy machine:

| | Seconds |
|---|---|
| with the fix (release build) | 24.55, 24.63, 24.65 |
| without it (debug build) | 0.16, 0.18, 0.13 |

**Tests.** `1012-unseen-call-changes-nothing-by-a-stale-path.py` replaces `unseen-write-is-answered-from-the-past.py` and `unseen-mkdir-is-answered-from-the-past.py`. It has all their calls, and eight by a path whose directory has been published meanwhile.
It compares the whole tree as well as the answer: either both are those of a local disk, or the answer is the past's and nothing has changed. It also requires that a read takes less than one round trip.
The unit test `a_call_is_taken_for_a_read_only_if_it_is_known_to_be_one` became `a_call_is_taken_for_a_write_only_if_it_is_known_to_be_one`.
