# 1808: `restore` after a purge gave an older version

**Found by.** The review of f470ff93.

**Showed.** The last version of a name had been purged for a quota. `restore` brought back another user's earlier one, and exited with 0.

**Cause.** `ListRemoved` leaves purged versions out, so the one before looked like the last. A directory's restore did the same.

**Fix.** The client asks for the purged ones too. For a file it says "purged", and for a directory it names the file.

**Options that lost.** Having the shard refuse would cover clients of 0.2.0, but changes what a log entry does, and does nothing for a directory. It was not built.

**Cost.** One more read. A client of 0.2.0 behaves as before.

**Test.** `exact_restores::an_older_version_does_not_stand_in_for_a_purged_one`, `1808-restore-after-a-purge-brings-back-an-older-version.py`.
