# 5214: files expired while all storage was down

**Found by** the review of b8b6e82a.

**Showed.** With every storage node killed for longer than the expiry, a file that had lived for a second was gone afterwards.

**Cause.** Only an outage of the metadata nodes stopped the count of uptime.

**Fix.** A node that leads a shard with an expiry also counts no time while no region's storage serves.

**What stays.** One region that is down or cut off does not stop the count, or it would keep every other region's scratch from being freed.

**Cost.** History on that node's shards is kept for longer by the same time.

**Test.** The regression script 5214.
