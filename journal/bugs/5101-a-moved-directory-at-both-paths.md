# 5101: a region showed a moved directory at both paths

**Found by** the review of b8b6e82a.

**Showed.** In a region with several replica sets, one client found a file at its directory's new path, and after that at the old one.

**Cause.** A learner applies entries before its own sync, and shows its readers a time that a power cut cannot take back. So its state can be later than its time. The links of a traced path each say since when they hold, and were safe. But the siblings that come along to warm a cache were dated by the reader's time, which can be before their move.

**Fix.** `first_children` leaves out what has arrived after that time, and everything if the parent has changed since. Two more readers paired the state with the time. A watch was woken again and again until the disk had synced, and a page of `check` could be followed by one from a replica that was behind it. Both now go by the time of the last applied command. The sums of quotas are left: an earlier date only keeps a reservation for longer.

**Option that lost.** Deleting the siblings is less code, but they are what warms a node without the coordinator when all clients start.

**Cost.** None measured: one more row is read for a trace with siblings.

**Test.** `regions/5101-*.py`.
