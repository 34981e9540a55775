# 3482: `import` skipped the files that a secondary region had lost

**Found by.** A second reader of the fix of [3060](3060-import-in-a-rebuilt-region-skipped-its-lost-files.md).

**Showed.** Files were imported in west, which was destroyed before they had been copied, and rebuilt. The same import said "unchanged" and exited with 0, though they could not be read.

**Cause.** Copies were tried only once the map showed a loss: a new primary, or a retired region. Rebuilding another region changes neither. Nor does the loss of disks, or the restore of a replica set.

**Fix.** A run asks for the cluster's status once. If that shows a loss of any kind, or cannot be had, every copy is tried. Otherwise those are tried that are no older than the oldest file which waits to be copied, since their loss may not have been noticed yet.

**Cost.** One status for each run that meets an unchanged file with blocks, which takes seconds if a node is down. While any file waits to be copied, one more lookup for each such file.

**What is not tried.** Damage that no node has noticed yet. That is what `--verify` is for.

**Test.** `3482-import-in-a-rebuilt-secondary-region-skips-its-lost-files.py`.
