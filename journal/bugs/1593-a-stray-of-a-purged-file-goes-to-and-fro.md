# 1593: a stray of a purged file was handed back again and again

**Shows.** Seed 1 of `a_patched_file_outlives_its_earlier_versions_and_two_disks_and_leaves_nothing_behind`: two minutes after the file's purge, a block is left.

**Cause.** A volume had just moved, and the old disk had not yet erased its block when the purge came. A purge reaches only the disks of the site. The old disk then found a young file without a record, which may be open, and handed the block back.
The new disk took it for a late copy and erased it. That went on until the file was old enough to count as abandoned. No data was at risk.

**Fix.** A stray without a record that the same site lacks again after it was given is asked about as any leftover is, and goes by a logged fence.

**Test.** That seed, unchanged. Nothing forces the order.
