# 2627: import never copies a small busy log

**Found by** a tester of the fixes.

**How it showed.** A log that got a line every 5 ms was left out of every run.

**Cause.** [Our fix](2011-import-keeps-a-torn-copy.md) slept for a tick of the clock between the two looks at the file's times.

**Fix.** The sleep comes after the second look, and before the second reading, which compares only the bytes that were saved.

**Options that lost.** Accepting any file that has only grown would also accept one that was changed in place meanwhile.

**Cost.** None.

**Test.** `2627-import-never-copies-a-small-busy-log.py`.
