# 951: a truncation kept a line that its open had seen

**Showed.** A opened `f` with `O_TRUNC`, B appended a line, and C opened `f` with `O_TRUNC`. A closed, and then C. The file held C's bytes and B's line. The fix of 761 caused it.

**Cause.** A's save made a new version that ended in the line, marked as appended. C could not tell that from an append after its own open.

**Fix.** An entry counts the bytes that have been appended to its file in all versions. A truncation keeps no more than that count has grown by since its open.

**Test.** `second-truncation-keeps-a-line-that-it-saw.py`. The mount's model, which had required the line to stay, allows either outcome. Its 48 seeds do not reach that case.

**Cost.** A number in each entry, on the wire and on disk.

**A hole.** A writer that truncated a version which its own open file had saved had no count, and kept the line. Such an open now looks the file up. The script has both ways to make it.
