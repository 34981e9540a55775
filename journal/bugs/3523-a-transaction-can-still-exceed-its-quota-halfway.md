# 3523: a Python transaction could still meet its quota halfway

**Found by** a tester of the fixes to S3, quotas and import.

**Showed.** A transaction that wrote one path twice saved some files and then raised `EDQUOT`. So did one that needed the room of the last earlier version of a file which it only appended to, or replaced later. Of 200 random transactions 8 did so, and 36 before the fix of 3332.

**Cause.** The check of 3332 added the files up, and did not follow their order. It counted the last earlier version of every file in the transaction as room from the start, and only the last save of each path.

**Fix.** The client plays the saves through in their order (`rehearsal.rs`). For each save it works out what that and the earlier ones add, and which versions they have set free, and asks the ledger whether that fits. An append sets the earlier version of its file free only if the append itself needs history. One question covers a whole run of saves if they fit without the room that they set free, and otherwise the run is halved. No format and no server has changed.

The client cannot know which versions the ledger will choose. In doubt it still counts a version as room, which leaves [3611](3611-a-transaction-counts-on-history-that-stays.md).

**Cost.** A transaction that fits without history asks as often as before. One that needs history asks the ledger up to twice for each save, 256 times at most for one set of quotas, and once more for each append. Replacing 100 files in a full quota took 13 s, and 12 s before, on a busy machine.

**Test.** `3523-transaction-that-exceeds-a-quota-still-saves-a-part.py`. The script of [3612](3612-a-transaction-that-fitted-was-refused.md) has transactions that fit only just. We also made 400 random transactions, a third under nested quotas, each beside the same saves without a transaction. All had the same outcome, and none saved a part. Before the fix, 10 of the first 100 saved a part and one was wrongly refused.
