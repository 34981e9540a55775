# 951: a truncation kept a line that its open had seen

**Showed.** A opened `f` with `O_TRUNC`, B appended a line, and C opened `f` with `O_TRUNC`. A closed, and then C. The file held C's bytes and B's line. The fix of 761 caused it.

**Cause.** A's save made a new version that ended in the line, marked as appended. C could not tell that from an append after its own open.

**Fix.** An entry counts the bytes that have been appended to its file in all versions. A truncation keeps no more than that count has grown by since its open.

**Test.** `951-second-truncation-keeps-a-line-that-it-saw.py`. The mount's model, which had required the line to stay, requires it to go. Its 48 seeds seldom reach that case; 72 seeds that drew mostly truncations and appends reached it 25 times, and agreed.

**Cost.** A number in each entry, on the wire and on disk.

**A hole.** A writer that truncated a version which its own open file had saved had no count, and kept the line. Such an open now looks the file up. The script has both ways to make it.

**A second hole.** If the writer's own earlier save had an unknown outcome, its truncation was taken to come just after that save, and kept what others had appended between the save and the open.
An open with `O_TRUNC` now settles such a save first, and gives `EROFS` if it cannot. Test: `951-truncation-keeps-a-line-after-an-unknown-save.py`.
