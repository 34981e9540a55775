# 1810: removing a copy erased an original that a backup had brought back

**Found by.** The review of f470ff93.

**Showed.** An original was removed and purged, while a copy kept its bytes. Its directory's replica set was restored, so it was listed again. `rm` of the copy then erased the blocks under it.

**Cause.** The pass after a restore keeps a file for good if it finds an owner although one has let go. It looked for that in three places, and not in the record's shares.

**Fix.** `Files::has_been_let_go` looks in all four. The home's leader asks it for each listed file, and logs a yes as a further owner, which every release understands. So the fix needs no `finalize`.

A cluster that 0.2.0 had restored stayed in that state. So once the upgrade is finalized, each shard that has ever lost writes asks for one more pass. Until then `check` names such a file, as `bad-record`.

**Options that lost.** Neither was built. Adding the fourth test where the step is applied is shorter, but old and new replicas would then differ. Logging a vouch at the upgrade would begin that pass before `finalize`, but a vouch also lets a pass drop the names of files whose blocks it cannot find, which is the operator's to allow.

**Cost.** Such a file is never purged, like any other that has had two owners. Nothing is purged during the added pass.

**Test.** `1810-removing-a-copy-erases-an-original-that-a-backup-brought-back.py`; `an_original_that_comes_back_outlasts_the_copy_that_kept_its_bytes` and `and_so_does_one_that_came_back_before_an_upgrade` in `keeper/branches.rs`.
