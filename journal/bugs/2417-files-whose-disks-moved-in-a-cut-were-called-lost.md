# 2417: files whose disks had moved during a cut were called lost

**Found by.** The review of f470ff93.

**Showed.** `status` said that no region had some files, and to remove them, while east read them all.

**Cause.** West asked the disks in its own copy of the registry, which was behind. Those had been drained.

**Fix.** Before a span is called lost, a replica of the registry confirms with its leader that each site that was asked is still the current one. Without that word the span is not lost.

**Options that lost.** Asking the disks under the site's epoch needs no further call, but a disk that was away when it was replaced knows no later epoch. It was not built.

**Cost.** One call for each region and lost span. A metadata node of 0.2.0 refuses that call from a storage node, so during an upgrade a loss can be reported late.

**Test.** `2417-files-whose-disks-moved-in-a-cut-are-called-lost.py`.
