# 2029: a transaction with an append saves a part

**Found by** the review of f470ff93.

**How it showed.** An append to a hard-linked file failed after the file before it had been saved.

**Cause.** Every file of a transaction was checked as a replacement, which needs other rights.

**Fix.** `check_append` asks what the shard asks of an append.

**Options that lost.** A dry run at the shard would keep the rule in one place, but needs a new call, and could not be used before `finalize`.

**Cost.** None.

**Test.** `2029-python-transaction-with-an-append-saves-a-part.py`.
