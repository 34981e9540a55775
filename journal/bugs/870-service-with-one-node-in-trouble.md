# 870: a voter that had lost the registry's leader saved no file with blocks

**Showed.** No checker required a call to be answered while only one node was in trouble. The seeds from 6,000,000,000 now do: for 22 s one node is dead, paused, cut off, without one route, or has a disk that hangs,
and every call of every region must be answered within 10 s. With 506 and 507 mended, 5 of the first 300 failed. Two were this bug, and three were [871](871-one-replica-missed-a-region.md).

**Cause.** Since [125](125-saved-onto-disks-that-were-given-up.md), a shard's leader checks each save against a confirmed read of the registry. If it had a replica it asked only that, which cannot confirm while it is cut from the registry's leader.

**Fix.** While its own replica knows no leader, it asks the others.

**Test.** `a_voter_that_has_lost_the_leader_of_the_registry_saves_files_with_blocks`, and 40 of those seeds.

**Cost.** None.
