# 3421: a reader whose descriptor was handed on got zeros from an emptied log

**Found by** a developer, who wrote a test for what the fix of [3222](3222-a-copy-of-an-emptied-log-got-zeros.md) had left.

**How it showed.** A process opened its own log to read, gave the descriptor to a child, and closed its own. When a relative emptied the log, the child's `sendfile` gave zeros up to the old length.

**Cause.** Only the kernel's own question can lower the length that it keeps. The mount has it ask by a `statx` of a descriptor in `/proc`, and looked for one only in the opener.

**Fix.** It also looks in the thread that has last read through that open.

**Cost.** Up to one more `statx` for each such reader, when the log shrinks or gets an unsaved line.

**Test.** `3421-copy-of-an-emptied-log-by-a-handed-on-descriptor-gets-zeros.py`. It is a load, since the steps lie in the kernel. It failed in three runs of three before, and in none of three after.
