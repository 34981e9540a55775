# 4640: `stat` named a region that had lost the file

**Found by** destroying the disks of the only region that a [policy](../policy-regions.md) kept a file in.

**Showed.** `status` was FAILING, `admin lost-files` listed the file and a read said "retry". `stat` still had that region in its `regions`, against J3.

**Cause.** `find_copies` went by the chores, and a chore that is done says only that the region had the file once. `sync --contents` and `backup create` also ask the registry for its doubts, and were right in the same run.

**Fix.** It leaves out a region that has logged a lost span of the file, or that suspects one of its volumes for more than a restart. It reads those losses from a replica in the caller's region.

**Why not `ListDoubts`.** That first confirms that its replica is up to date, which would cost `stat` its regions in a cut. It also counts disks that are merely silent.

**What is left.** A loss shows only once it is logged, so a region whose disks have just gone is still named. Before you delete a source, go by `sync --contents PATH`.

**Test.** `4640-stat-names-a-region-that-has-lost-the-file.py`.
