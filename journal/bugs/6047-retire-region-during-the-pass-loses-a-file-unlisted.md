# 6047: `retire-region` during the pass loses a file unlisted

**Found by** a tester of the operator's tools.

**Showed.** A scratch file of the west has its home on the restored set, and reads right. `retire-region west`, while the pass is under way, lists nothing and says that the west can be switched off. The file is then unreadable for good (O6, J6).

**Cause.** `copy_out` and `lacking` (`check/src/sole_copies.rs`) go through the records, and drop an entry that has none. The pass gives the record back only after its origin has left.

**Fix.** The command asks the leader of each shard whether a pass is due, before it copies and again before its last step. It waits up to its timeout, and then exits with 75 and changes nothing.

**Option that lost.** The first version, which was never built, went by `status`. That knows only of a pass after a `vouch`, and takes a shard that does not answer for one with no pass. A restored set that serves without a `vouch` has lost records too.

**Cost.** A retirement also waits for the pass that follows a reboot of most of a set. The pass can wait for the disks of a dead region, so `--lose-files` goes on after the timeout, and says that files could be missed.

**Test.** `6047-retire-region-during-the-pass-loses-a-file-unlisted.py`.
