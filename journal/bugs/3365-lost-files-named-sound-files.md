# 3365: `lost-files` named sound files while a storage node was down

**Found by.** A tester of the operator's tools. The fix of [2763](2763-lost-files-was-empty-after-a-rejoin.md) caused it.

**Showed.** Two of three storage nodes came back with old disks, and the third was down. Besides the newer files, `lost-files` named about 400 of 500 older ones, which both running nodes served. An operator may remove what it names.

**Cause.** To wait only once for a dead node, the command gave up on a whole volume as soon as one of its spans depended on that node. In a volume that is suspect, a span that is not visited counts as lost.

**Fix.** It remembers the nodes that it has waited for in vain, and goes on asking the others.

**Cost.** Every doubted span is visited, also in a volume that has a dead node.

**Test.** `3365-lost-files-names-sound-files-while-a-node-is-down.py`.
