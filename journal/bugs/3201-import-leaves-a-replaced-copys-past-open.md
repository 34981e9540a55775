# 3201: import leaves the past of a replaced copy open

**Found by** a tester of the clients, who saw it once, and by the fixer of [3039](3039-import-leaves-a-regrouped-links-past-open.md).

**How it showed.** After `chmod 600` and `touch` of a source, and another run, a stranger still read the same bytes with `--at`. So she did where a separate copy was replaced by a hard link.

**Cause.** Only a linked copy was closed before it was replaced, and only if a save replaced it.

**Fix.** Every copy is closed first, whether a save or a link replaces it. A copy with other contents keeps its owner, since those bytes were never the new owner's.

**Cost.** One more write for a file that has both changed and lost readers.

**Test.** `3201-import-leaves-the-past-of-a-replaced-copy-open.py`.
