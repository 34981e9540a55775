# 2623: beside a replaced file, `EDQUOT` came only at the close

**Found by.** A tester of the fix of [1801](1801-a-quota-purged-before-the-write-was-decided.md), which caused it.

**Showed.** `python job.py > result` exited with 0 and saved nothing.

**Cause.** The mount asked for room without naming its file, and was promised the last earlier versions of all files in the directory.

**Fix.** The mount and the client's writer name the file.

**Options that lost.** Promising no last version to a caller that names none would stop a mount of 0.2.0 from rewriting a file. It was not built.

**Cost.** A mount of 0.2.0 still gets the error at the close.

**Test.** `edquot-comes-only-at-the-close-beside-a-replaced-file.py`.
It held in two runs of three. The third, on a very busy machine, still showed the bug. A write that gets no answer within 2 s goes on without one, which may be the cause; that was not confirmed.
