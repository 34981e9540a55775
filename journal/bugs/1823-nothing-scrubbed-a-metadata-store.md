# 1823: nothing scrubbed a metadata store

**Found by** the review of f470ff93.

**Showed.** A table of an idle store was damaged, and `status` said OK.

**Cause.** Damage was found only when a read or a compaction met it. So all replicas of cold rows could rot unseen.

**Fix.** Each node reads its tables through, one at a time, at least once in each `scrub_period`. Damage takes the usual way: a restart, a salvage, and a word from `status`.

**Options that lost.** One scan of all keys would keep replaced tables for hours, and would be served from the cache of blocks.

**Cost.** At least one table is read every five minutes.

**The sums.** `check` now has a replica of each shard add its usage up again: by directory, by owner and by quota. Sums have no history, so they cannot be compared with rows that are read page by page. The replica counts a frozen copy of its state in the background (`metadata/src/recount.rs`). That reads each shard's entries once more in a check. It does not test that a directory is labelled with the right quotas, which changes while labels spread. A node of 0.2.0 is passed over.

**The page cache breaks no promise.** A table that is cached is read from there, by the scrub as by every other reader, so no answer is wrong. Rot beneath it is found by the first scrub after its pages have left the cache. That was too kind: see [4014](4014-the-scrubs-read-the-page-cache.md).

**Tests.** `1823-rot-in-an-idle-metadata-store-is-never-found.py`; `a_check_finds_a_quota_that_has_lost_its_sum`.
