# 1823: nothing scrubbed a metadata store

**Found by** the review of f470ff93.

**Showed.** A table of an idle store was damaged, and `status` said OK.

**Cause.** Damage was found only when a read or a compaction met it. So all replicas of cold rows could rot unseen.

**Fix.** Each node reads its tables through, one at a time, at least once in each `scrub_period`. Damage takes the usual way: a restart, a salvage, and a word from `status`.

**Options that lost.** One scan of all keys would keep replaced tables for hours, and would be served from the cache of blocks.

**Cost.** At least one table is read every five minutes.

**Left.** A table that is in the page cache is read from there. `check` still does not add up a quota's sums.

**Tests.** `rot-in-an-idle-metadata-store-is-never-found.py`.
