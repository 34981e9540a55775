# 3160: a restore across a rewrite leaves a version uncounted

**Found by.** The author of the fix of 2802, by reading. It is a regression of that fix.

**Showed.** A file of 96 MiB was updated in place, rewritten whole, and restored to its first version. Once the version in between had been purged, the rewritten one counted with 4 MiB.

**Cause.** A restore hands the discount of the version before an update to the version that it replaces, also if those two share nothing.

**Fix.** The discount goes to the oldest versions of the file that came after the restored one, each of which keeps one byte of its count, and only what is left goes to the replaced version. The sum stays the same, so the restore still needs no room.
History is purged oldest first, so whatever is left at any time is counted for at least what it holds. That also mends the same fault after a small update and a large one, with no rewrite.

A write that borrows the room of history plans by what each version counts for. So such a restore waits for a loan of versions in its directory, and the ledger forgets the plans that it has made there before.

**Options that lost.** Giving each version the discount of the one before it undercounts the last one after a large update and a small one. Charging the restore would break the promise that it needs no bytes. Neither was built.

**Cost.** The restore reads up to 4,096 rows of the name's history. If the file has had more changes than that since, or they were made in another directory, the replaced version keeps the rest of the discount. The sum is still right, and is too low only once the versions in between have been purged, by at most that rest, until the retention ends.

**Test.** `what_a_restore_replaces_counts_for_all_that_the_updates_since_have_stored`, at format level 2. A script showed it by a write that purged the versions in between, which [no write does any more](../sparing-history.md).
