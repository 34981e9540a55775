# An untouched file was marked as cut short

**Found by** a tester of [the fix of 2595](2595-another-machine-published-a-failed-stream.md), which caused it.

**How it showed.** A quota refused the first write of `dd conv=notrunc`, and the whole old file could no longer be moved.

**Cause.** Only a stream that truncates spared the version that it had opened.

**Fix.** A stream marks only a file that it has saved to, or an empty one, such as `mktemp` makes for it.

**Cost.** A stream that a later mount takes up, and that fails at its first save there, sets no mark.

**Test.** `2922-refused-dd-bars-the-move-of-a-whole-file.py`.
