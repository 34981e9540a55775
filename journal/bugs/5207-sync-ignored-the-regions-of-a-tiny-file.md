# 5207: `sync --contents` of a tiny file ignored its policy's regions

**Found by** the review of b8b6e82a.

**Showed.** The policy named the north, which was cut off. The command succeeded for a file of 1,000 bytes, and `stat` named the north.

**Cause.** Such a file has no record to ask about. Its bytes are in its entry, and any one other region that showed the entry was enough.

**Fix.** Every region that a file's directory names must show the tree. `stat` names a region for bytes in the metadata only once its tide mark has passed the entry.

**Cost.** `stat` of a tiny or appended file makes one more call in a cluster of several regions.

**Test.** The regression script 5207.
