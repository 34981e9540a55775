# 930: a read-only user could fill a shard's log with pins

**Showed.** 2,000 calls of `Pin` with made-up ids added 2,000 entries to the log. Each may have 4 KiB, and is applied by every replica in every region.

**Cause.** Since [616](616-read-told-no-such-file.md) every pin was logged, whatever it named.

**Fix.** The leader logs only pins that keep something for longer: of files that it has, that were not pinned within the last second, and whose time is not used up.

**Test.** `attacks::memory::pins_that_keep_nothing_are_not_logged`.

**Cost.** A pin is confirmed with a quorum before it is logged. A user can still have each file that they may read pinned once a second.
