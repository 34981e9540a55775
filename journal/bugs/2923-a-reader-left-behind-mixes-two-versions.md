# 2923: a reader that a lock has left behind still mixes two versions

**Found by.** A tester of the fix of 2731.

**Showed.** After a sibling's lock, a `sendfile` of 20,000 old bytes gave 4,096 old and 4,904 new. `fstat` gave the new length.

**Cause.** The reader shares the draft's inode, and so the kernel's pages and length.

**Fix.** An open that only reads a draft gets a kernel inode of its own, a *view* (`fs/views.rs`). The open answers `ESTALE`, and the kernel's second walk is led there, as it is for an open to write.
A view shows the draft, unsaved bytes included: after each change the mount drops the view's pages and raises its length. Once the reader is left behind the mount stops that, and the view has the old version's length and pages to itself.
So `read`, `sendfile`, mappings and `fstat` all give that version, where the middle two used to fail. That ends 2820 and 2924 too.

Mappings share pages only within one inode. So a reader stays on the draft's if that is mapped, or if its own process or an ancestor has opened it with `O_RDWR` and not to append. What that leaves is [3100](3100-reader-beside-an-updater.md).

**Options that lost.** Giving such a reader the saved version whenever the draft is clean takes ten lines. But it brings [2543](2543-own-reader-after-an-fsync.md) back for logs, and leaves the bug for a reader that opens while a line is unsaved. It was not built.
The special cases of 2731, 2732 and 2920 could not be removed: the readers of 3100 and the opens that can write still need them.

**Cost.** Such an open walks its path twice. While it is open, each write waits for up to three notifications to the kernel for each such reader. The writer's link in `/proc/PID/fd` then ends in "(deleted)", as it does after any stranger's lookup.
If a file is open with `O_RDWR | O_APPEND` and is mapped only after a relative has opened it to read, that reader's own mapping shows a store only once it has been written back.

**A slip on the way.** The second walk's open did not know a view for the draft that it had been led to, and gave `ESTALE` if that draft had just lost a race. `an_open_succeeds_whatever_another_mount_does_to_the_file_meanwhile` caught it.

**What a tester then found.** Two regressions, [3220](3220-a-copy-of-a-shared-log-got-a-stray-byte.md) and 3221, and three ways to get zeros from a length that was too great: 3222, 3224 and 3225.

**Tests.** `2923-reader-that-a-lock-left-behind-still-mixes-versions.py`, and `2923-relatives-reader-follows-a-draft-and-then-keeps-its-version.py`, which tries four ways to read beside three kinds of writer.
