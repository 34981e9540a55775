# 323: a reader beside a writer got a log that never was, and followed no appends

**Showed.** A reader whose process had a log open to append got its own line twice and another machine's never. Such a reader never saw later appends.

**Cause.** It read the draft, whose unsaved lines move when another machine's come first, and which never looked at the cluster.

**Fix.** A read that reaches a log's unsaved lines saves them first. If that fails the reader gets them, and `ESTALE` later if they move. A draft with nothing
unsaved follows appends for its readers, unless it has a writer that is not a log's. [836](836-reader-of-a-draft-misses-appends.md) is what that left.

**Test.** `323-appender-reads-a-log-that-never-was.py` and `323-reader-beside-a-writer-never-follows-appends.py`.

**Cost.** A program that appends and reads back by turns saves each time.
