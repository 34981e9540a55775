# 2118: `status` was not FAILING while too few disks took files

**Found by.** The review of f470ff93.

**Showed.** One disk was out in a region of three storage nodes, and its node ran. Every `put` of over 1 KiB was refused, and `status` said "DEGRADED: the cluster serves".

**Cause.** It counted the nodes that answer, and not those with a disk in service.

**Fix.** It also says FAILING if a region with degraded volumes would give a writer no volume of copies. It already asked the registry that, to tell whether the region is full.

**Cost.** None.

**Test.** `tests/regressions/storage/2118-status-is-not-failing-while-too-few-disks-take-files.py`.
