# 414: one user could fill a metadata node's memory

**Showed.** Her claims on 32 shards took 2.6 GB on every replica. Calls with many short extended attributes took 25 times their size once decoded, and those of a claim were not checked.

**Cause.** Leases were bounded for each shard, and calls by their number or their bytes on the wire.

**Fix.** A shard's leader declines a lease once its user has 131,072 on that node, unless the shard has less than its share of those. Extended attributes stay encoded in memory, and a claim's are checked.
The coordinator weighs waiting requests by their size, and keeps a quarter of its room from any one user.

**Test.** `attacks::memory`, and `long_requests_of_one_user_leave_room_in_the_queue`.

**Cost.** Beyond that many leases a user gets `ENOSPC`. One user can have 12,288 transactions waiting, where it was 16,384. Several users together can still take more than one.
