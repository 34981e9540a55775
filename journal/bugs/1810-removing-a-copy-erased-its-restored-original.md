# 1810: removing a copy erased an original that a backup had brought back

**Found by.** The review of f470ff93.

**Showed.** An original was removed and purged, while a copy kept its bytes. Its directory's replica set was restored, so it was listed again. `rm` of the copy then erased the blocks under it.

**Cause.** The pass after a restore keeps a file for good if it finds an owner although one has let go. It looked for that in three places, and not in the record's shares.

**Fix.** `Files::has_been_let_go` looks in all four. The home's leader asks it for each listed file, and logs a yes as a further owner, which every release understands. So the fix needs no `finalize`.

**Options that lost.** Adding the fourth test where the step is applied is shorter, but old and new replicas would then differ. It was not built.

**Cost.** Such a file is never purged, like any other that has had two owners. `check` still does not report a listed file whose purge is due. A cluster that 0.2.0 left in this state is mended by its next pass, which a `vouch` of the restored nodes begins.

**Test.** `removing-a-copy-erases-an-original-that-a-backup-brought-back.py`; `an_original_that_comes_back_outlasts_the_copy_that_kept_its_bytes` in `keeper/branches.rs`.
