# A refused file kept its room

**Found by** a tester of the clients.

**How it showed.** A file got `EDQUOT` and stayed open. The traceback that its job then wrote to a log got `EDQUOT` too, in an empty quota.

**Cause.** A private file whose last write was refused is not saved, but its bytes still counted among those that the mount had yet to save.

**Fix.** The refusal withdraws its demand, of quotas and of the region's space. A write that succeeds asks for all of it again.

**Cost.** Others may take the room before such a file tries again.

**Test.** `2740-log-loses-lines-to-a-file-that-the-quota-has-refused.py`.
