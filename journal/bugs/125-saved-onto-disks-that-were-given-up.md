# 125: a close succeeded onto disks that had been given up

**Showed.** A rack was away for longer than `repair_grace` and returned. A writer with a list of volumes from before the outage, or from a
replica of the registry that was behind, stored files on disks that had left their sites. Readers asked the new disks.

**Cause.** Only disks checked a writer's epoch, and a disk that was away is never told of the new one. It also looked for such blocks only every six hours.

**Fix.** A save carries the epoch of each site that its writer used. The primary's node compares them with a confirmed read of the registry before it logs
the save, and the shard answers `SiteChanged` if any differs. The shard gives that answer, and not the node, so that a repeat of a save that was applied
still gets its first outcome. The writer then goes on as in [102](102-open-files-across-a-repair.md). A check by the writer itself would have cost a
second round trip from another region. A disk that acknowledges a block of a volume that it has left looks at that volume again within a second, and
hands the block on. That also covers a courier whose copy of the registry is behind.

**Test.** Both scripts, and `a_writer_with_an_old_list_of_volumes_saves_nothing_onto_a_rack_that_returned`.

**Cost.** Each save of a file with blocks waits for one more round trip among the primary's voters, and needs the registry's group to have a quorum.
`NewFile` has a new field on the wire and in the log, and there is a new call, `ChangedSites`.

**Left.** The check and the save are in two groups' logs. A site that changes between them is like one that changes just after the save.

**On a starved machine.** Both scripts give each read one second. With a sound cluster and its readers on one core beside 60 busy loops, 28 of 200 such reads of one file said "retry later". So there the scripts can fail with nothing lost.
They keep their second, since a longer wait would let the hand-on of stray blocks hide this bug.
