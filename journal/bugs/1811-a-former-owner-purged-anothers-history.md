# 1811: a former owner purged the history of another's file

**Found by.** The review of f470ff93.

**Showed.** After `chown -R` from Bob to Alice, Bob's `quota purge /` erased the earlier version of her file.

**Cause.** The purge went by the uid in the ended version.

**Fix.** Vetting follows the version to the present, across moves, and takes the owner from the last `chown` on the way. A replacement by another user's file ends the line, so Bob's file stays his if Alice merely puts hers in its place.

**Options that lost.** Neither was built. Going by whoever owns the name now would stop two users who replace one file in turn, since each would always find the other's name. Rewriting the history at `chown` is unbounded work in one log entry.

**Cost.** The index of history still goes by the old uid. So the new owner's purge does not find those versions either: they stay for the retention period, or until root's `--all-users`.

**Test.** `1811-former-owner-purges-the-history-of-anothers-file.py`; `a_former_owner_purges_nothing_of_a_file` and `two_users_can_replace_one_file_in_turn_for_ever` in `keeper/purging.rs`.
