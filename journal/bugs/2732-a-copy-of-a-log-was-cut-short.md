# A copy of a parent's log was cut short

**Found by** a tester of the mount's fixes. After a line had landed on another's shorter rewrite, any `stat` made a relative's `sendfile` end early, with no error.

**Cause.** The reader kept its version, but shared the draft's inode. The kernel took the new length from the `stat`, and ends a splice there without asking.

**Fix.** A lookup no longer leads to a saved draft that has left readers behind. And before a reply that would shorten the inode, the mount invalidates its attributes, so the kernel shows the reply and does not keep it. `sendfile` then asks, and gets an error; `read` gives the old version.

**The option that lost.** Moving the appender to a new draft: an open file cannot change its inode.

**Cost, and what is left.** One notification for such a `stat`. The kernel must be given the length for a `SEEK_END`, so one of those still cut the copy short, which was 2820.
Since [2923](2923-a-reader-left-behind-mixes-two-versions.md) a log's reader has an inode of its own, and this fix serves only the readers of [3100](3100-reader-beside-an-updater.md).

**Test.** `2732-copy-of-a-parents-log-is-cut-short.py`.
