# 6047: `retire-region` during the pass loses a file unlisted

**Open.** No fix has been tried.

**Found by** a tester of the operator's tools.

**Shows.** A scratch file of the west has its home on the restored set, and reads right. `retire-region west`, while the pass is under way, lists nothing and says that the west can be switched off. The file is then unreadable for good (O6, J6).

**Cause, by reading.** `copy_out` and `lacking` (`check/src/sole_copies.rs`) go through the records, and drop an entry that has none. The pass gives the record back only after its origin has left.

**Fix left to try.** Have `retire-region` wait while any shard's pass is under way, and look again before its last step.

**Test.** `6047-retire-region-during-the-pass-loses-a-file-unlisted.py` is expected to fail.
