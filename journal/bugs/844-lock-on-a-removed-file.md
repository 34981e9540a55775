# 844: a lock on a removed file failed its holder's other descriptors

**Showed.** The model found it, with more renames drawn than usual. A process had a file open twice, and its own mount replaced that. After a lock through the descriptor that could write, the other gave `ESTALE`.

**Cause.** The grant asked the draft for the newest version. One without a name gives none, which was taken for a version that cannot be found.

**Fix.** The reader then looks for it by itself.

**Test.** The script.

**Cost.** None.
