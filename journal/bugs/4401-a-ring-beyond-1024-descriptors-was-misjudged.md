# 4401: a ring beyond the first 1,024 descriptors was misjudged

**How it showed.** In a process with 1,100 descriptors, a ring with a table of files was given a direct descriptor if an earlier ring had none, so [4001](4001-a-direct-descriptors-close-came-before-the-save.md) remained. And a ring without a table was refused.

**Cause.** The search for rings stopped at 1,024 descriptors, and took what it had seen for all.

**Fix.** The search has a thread of its own, so only time bounds it. One that takes five seconds refuses the open.

**Option that lost.** Refusing whenever the search is cut off would stop every busy server that opens files through a ring.

**Cost.** A ring's open to write reads one link for each descriptor of its process.

**Test.** `4401-a-ring-beyond-1024-descriptors-is-misjudged.py`.
