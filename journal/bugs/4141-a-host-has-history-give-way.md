# 4141: a host can have any file purged early, through a quota that an admin has set

**Found by.** Going through a host's calls for [4006](4006-a-host-erased-history.md).

**Showed.** A host moves another user's file below a quota, takes it over, removes it, and fills the quota. The removed version gives way, and cannot be restored.

**Why it is open.** A mount sends those very calls when a user moves a file in, removes it and writes another, and W4 promises that user the room. The server sees one credential and one uid in both cases.
To refuse the one is to end W4 for every mount, so that a job which rewrites a checkpoint stops until the retention has passed. Sparing what was moved in lately would break the usual publish, which writes elsewhere and moves.
It would also leave all history that was always below a quota exposed. And no row says when a file entered a quota, only when it last moved.

**What would end it.** Neither was built. One is a proof of each user's identity that the host cannot forge, as Kerberos gives NFS. The other is that history which gives way to a host's write only stops counting, and stays restorable
until its retention ends. A quota would then no longer bound the room that a mount's rewrites take, which is what [giving way](../quotas.md) is for.

**How to avoid it.** A snapshot keeps its files until the retention period after its deletion. A cluster with no limit on bytes is not exposed.

**Test.** `tests/regressions/quota/4141-*.py` is expected to fail.
