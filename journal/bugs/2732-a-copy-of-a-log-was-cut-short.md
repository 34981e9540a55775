# A copy of a parent's log was cut short

**Found by** a tester of the mount's fixes. After a line had landed on another's shorter rewrite, any `stat` made a relative's `sendfile` end early, with no error.

**Cause.** The reader kept its version, but shared the draft's inode. The kernel took the new length from the `stat`, and ends a splice there without asking.

**Fix.** A lookup no longer leads to a saved draft that has left readers behind. And before a reply that would shorten the inode, the mount invalidates its attributes, so the kernel shows the reply and does not keep it. `sendfile` then asks, and gets an error; `read` gives the old version.

**The option that lost.** Moving the appender to a new draft: an open file cannot change its inode.

**Cost, and what is left.** One notification for such a `stat`. The kernel must be given the length for a `SEEK_END`, so one of those in the middle of the copy still cuts it short: 2820, `copy-of-a-log-is-cut-short-by-its-writers-seek.py`.

**Test.** `copy-of-a-parents-log-is-cut-short.py`.
