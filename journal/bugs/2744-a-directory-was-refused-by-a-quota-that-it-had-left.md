# A directory was refused by a quota that it had left

**Found by** a tester of the clients.

**How it showed.** For ten seconds after the move, writes to two open files in it got `EDQUOT`.

**Cause.** The mount kept each directory's quotas for that long, and refused by them.

**Fix.** That cache is gone with [2730](2730-a-rewrite-was-refused-beside-an-open-log.md). Every no is a fresh answer of the cluster.

**Options that lost.** Refreshing the writer's own directory before a refusal would still count an idle draft whose directory has left. It was not built.

**Cost.** That of 2730.

**Test.** `2744-directory-that-has-left-a-quota-is-still-refused-by-it.py`.
