# A rewrite in a quota exited with 0 and was not saved

**Found by** a tester of the fixes.

**How it showed.** A job rewrote four files in a quota. The last two got `EDQUOT` only at their close.

**Cause.** A write asked for room without naming its file, so the last earlier version of every file in the directory counted as room. The save counted only its own.

**Fix.** The write names its file, and answers are kept by name.

**Cost.** Where quotas are in use, one more local request for each file that is written.

**Test.** `2607-rewrite-in-a-quota-exits-with-0-and-is-not-saved.py`.
