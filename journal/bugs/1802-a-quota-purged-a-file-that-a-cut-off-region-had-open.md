# 1802: a quota purged a file that a cut-off region had open

**Found by.** The review of f470ff93.

**Showed.** West was cut off for some seconds while east removed a file and wrote another. A reader in west then got `EIO` after 65,536 of 20,000,000 bytes.

**Cause.** The purge asked every metadata node who had the file open, and took silence for "nobody". One log entry ended the charge and deleted the record, so waiting for an answer would have refused the write.

**Fix.** A purge ends the charge and the right to restore, and hands the file to a row of *remains* (`namespace/src/shard/usage/remains.rs`). The shard's leader lets that go, by the function that pruning uses, once every region's tide mark has passed the removal and the nodes say that nobody has the file open.
The answer has three cases (`readers.rs`): open, closed, and in doubt. A silent node in a region that is present counts as doubt for 9 s, by when its clients have named their files to another. A node that has just started does for 5 s. A region that is away does until `region_grace`.

The row needs format level 1. Before `finalize` the leader purges only what it could also collect, so a write is refused while a region is away.

**Options that lost.** Neither was built. Purging nothing while any node is silent would make one dead node stop every job in a full quota. Ending the charge of files that are known to be open would let a user fill the cluster by keeping them open.

**Cost.** While a region is away, purged blocks stay on the disks, uncounted, for up to `region_grace`. A node that the primary cannot reach for over 9 s, while its clients and its region still can, is taken to have no open files.

**Test.** `1802-quota-purges-a-file-that-a-cut-off-region-has-open.py`. In `keeper/purging.rs`: `a_reader_in_a_region_that_is_away_keeps_its_file`, at both levels, and the two tests after it.
