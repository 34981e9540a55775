# 2632: after `rm -r` and `restore`, a former owner still purged another's history

**Found by.** A tester of the fixes to quotas.

**Showed.** Bob's directory was removed, restored and given to Alice. His `quota purge` erased the earlier version of her file. So too if he had saved by `rm f; put f`, or had removed the file before the `chown -R`.

**Cause.** The fix of [1811](1811-a-former-owner-purged-anothers-history.md) followed a file by rules of its own, which knew nothing of heirs.

**Fix.** `quotas/ownership.rs` follows the same pointers as permissions do. For a purge a version also goes with its owner's next file of that name, and, if no file is left, with a `chown` of its directory. The last earlier version of a listed file is found through heirs too.

**Options that lost.** Neither was built. Sparing every version whose trail is lost would take the room of a restored directory's history from its owner. Asking whether the user may still enter the directory needs their groups, which the ledger does not have.

**Cost.** A purge makes two or more reads for each directory with removed files. After a `chown` of only the directory, files that were removed from it before stay for the retention period, or until `--all-users`.

**Test.** `purging::a_version_is_handed_over_with_whatever_it_belongs_to`, `purging::the_last_earlier_version_stays_when_its_file_goes_on_in_an_heir`, `2632-former-owner-purges-the-history-of-a-restored-directory.py`.
