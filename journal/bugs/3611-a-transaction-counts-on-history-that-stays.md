# 3611: a Python transaction counted on history that did not give way

**Found by** the author of the fix of [3523](3523-a-transaction-can-still-exceed-its-quota-halfway.md), which left it.

**Showed.** In a nearly full quota a transaction appended to a log, and then wrote a large file. The append took the room of a removed file, so the log's last earlier version stayed. The large file needed that version's room, and raised `EDQUOT` after the append had been saved.
So did a transaction that replaced a file twice, if a snapshot kept the file's present version.

**Cause.** The check before the first save does not know which versions the ledger will choose, and counted a doubtful version as room. It also said yes after 256 questions, and left out all but 4,096 replaced files.

**Fix.** Doubtful history counts as staying. An append frees nothing for later saves. Of the versions that the transaction replaces, only those count that it has made itself, in the user's own files.
The check asks until it knows, at most twice for each save. Files beyond the 4,096 count as new ones. No replaced version can now free more than the transaction has added, so the code for such a surplus has gone.

**Cost.** A few transactions that would just fit are refused, with nothing saved. Three cases in the script of [3612](3612-a-transaction-that-fitted-was-refused.md) now demand that refusal.

**Options that lost.** One more question could show that an append cannot fit without its own file's version, which is then surely gone. But that question must count every doubt as room while the others count none, so the check would have two modes.
An exact answer needs a ledger that plans the purges of all the saves in turn.

**What remains.** Another client can take the room between two saves, by a write, a snapshot, or by opening an old version.

**Test.** `3611-transaction-counts-on-history-that-does-not-give-way.py`.
