# 213: a write followed a link that had been switched

**Showed.** `mkdir /current/x` made its directory in the old target after the link had been switched and that target had been listed. A write was also told "not found" though the link always led somewhere.

**Cause.** Only reads looked at links and `..` again.

**Fix.** A write carries them as `detours`, which are checked in the same step as the operation. If they are on another shard, that is a transaction, with a shared lock on each link. A no from the walk itself is checked as a read's is.
A rename with a trailing slash relies on its source in the same way.

**Test.** `213-write-through-a-swapped-link.py`, `links` in the simulator (which has a random workload through links), and `writes_share_a_link_and_keep_it_as_it_is_until_they_are_settled`.

**Cost.** The formats of `Mutate`, `Lock` and `Fact`. Most writes through a link now take the coordinator, and need the link's shard to be up.
