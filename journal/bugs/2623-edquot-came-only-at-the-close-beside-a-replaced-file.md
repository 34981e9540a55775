# 2623: beside a replaced file, `EDQUOT` came only at the close

**Found by.** A tester of the fix of [1801](1801-a-quota-purged-before-the-write-was-decided.md), which caused it.

**Showed.** `python job.py > result` exited with 0 and saved nothing.

**Cause.** The mount asked for room without naming its file, and was promised the last earlier versions of all files in the directory.

**Fix.** The mount and the client's writer name the file.

**Options that lost.** Promising no last version to a caller that names none would stop a mount of 0.2.0 from rewriting a file. It was not built.

**Cost.** A mount of 0.2.0 still gets the error at the close.

**Test.** `2623-edquot-comes-only-at-the-close-beside-a-replaced-file.py`.
It held in two runs of three. The third, on a very busy machine, still showed the bug. A write that gets no answer within 2 s goes on without one, which may be the cause; that was not confirmed.

**Second fix.** Reading found two ways to a false yes. We did not learn which of them that run took.

- The client still kept its answers by directory alone, though [2607](2607-rewrite-in-a-quota-failed-at-its-close.md) says by name. So the history that was promised to one file or user was promised to the next. An answer that may count history now holds for one user and name. `2623-room-that-one-file-was-promised-is-promised-to-another.py` shows that without a race.
- The client waited 2 s, and the ledger may take 4 s to rule history out. It now waits 10 s, and 2 s only after a question that got no answer. So when the ledger is out of reach, the first write in a tight quota stalls for that long.
