# 5605: a pruned prefix comes back as open as it once was

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a, in the page of [3581](3581-a-slow-writer-loses-its-pruned-prefix.md).

**Shows.** A prefix gets mode 700 and is removed, and the retention passes. The close makes it again with its first mode, and a stranger reads the file (X12).

**Cause, by reading.** Once the history has been pruned, the close goes by the note that it took at the open (`implied::Begun`).

**Fix left to try.** Make the directory closed to others whenever the history cannot tell.

**Test.** `5605-pruned-prefix-comes-back-as-open-as-it-once-was.py` is expected to fail.
