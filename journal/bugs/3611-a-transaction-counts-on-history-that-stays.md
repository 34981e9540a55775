# 3611: a Python transaction can count on history that does not give way

**Found by** the author of the fix of [3523](3523-a-transaction-can-still-exceed-its-quota-halfway.md), which leaves it.

**Showed.** In a nearly full quota a transaction appended to a log, and then wrote a large file. The append took the room of a removed file, so the log's last earlier version stayed. The large file needed that version's room, and raised `EDQUOT` after the append had been saved.

**Cause.** The check before the first save does not know which versions the ledger will choose, so it counts a doubtful version as room. By reading, the same holds for a file that the transaction replaces twice, if its present version is open, kept by a snapshot or another user's. The check also stops after 256 questions, and looks at 4,096 replaced files at most.

**Given up.** The fix of 3523 was the attempt, and it does not reach these cases. To count a doubtful version as taken would refuse transactions that fit, such as the case `append` in the script of 3612, where the append does take that version. An exact answer needs a ledger that plans the purges of all the saves in turn, also of versions that do not exist yet. That has not been built.

**How to avoid it.** Leave room in the quota. The exception says how many files were saved.

**Test.** `3611-transaction-counts-on-history-that-does-not-give-way.py` is expected to fail.
