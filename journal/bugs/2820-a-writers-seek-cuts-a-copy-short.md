# 2820: a writer's seek cuts a copy short

**Found by.** The author of the fix of [2732](2732-a-copy-of-a-log-was-cut-short.md), which leaves it.

**Showed.** A log's writer seeks to its end after a shorter file has replaced it, and a relative's `sendfile` ends early.

**Cause.** The reader shares the draft's inode, and so its length, as in 2923.

**Fix and cost.** Those of [2923](2923-a-reader-left-behind-mixes-two-versions.md): the reader has an inode, and so a length, of its own.

**Test.** `2820-copy-of-a-log-is-cut-short-by-its-writers-seek.py`.
