# 1031: a listing that outlasts the retention period shows a moved file twice or not at all (open)

**Showed.** In the audit, seed 550003, with a retention of 6 s on an overloaded machine. Two listings of 25 s on a mount counted 2,398 and 2,396 of 2,397 files, some of which were being renamed. That breaks P2a and D1.

**Cause.** It is the cost of [220](220-held-listing.md): once its snapshot has been pruned, a listing goes on after its last name in a new one.

**Left to try.** Nothing has been built. The mount could fetch the remaining pages before their time is pruned, or go on only if the directory has not changed since and otherwise give `ESTALE`.

**Test.** `slow-listing-shows-a-moved-file-twice.py`, which is expected to fail.
