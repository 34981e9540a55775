# 1193: lost appends can hide the appends before them

**Showed.** In the simulator. A log was moved to another replica set, and the set with its extents is restored. The appends of the lost time are lost writes. But those that the backup has can fail to be read too, in two ways.
They stay on the disks, and no read gives wrong bytes.

1. *Until the next append.* The entry's key was stored with its last extent, so the home cannot tell the entry's holder from someone who guesses. Any append stores a new key.
2. *For good, by the present name,* if the home has lost two whole branches in a row. Each branch takes a reboot of most voters, or a failover of the coordinator.
   `restore --at` of a time before the backup still works while the name's shard has the history.

**What was built.** Each branch now restates its parent ([1191](1191-a-lost-branch-hid-the-bytes-before-it.md)). That bridges one lost branch. It cannot bridge two, since an entry knows only the branch that it is on.

**Why more of the same is no fix.** An entry that remembers n branches fails at n + 1, and none knows when the backup was made. One that remembers all grows with each reboot.
Nor may the home guess that the lost branches left from the end of what it has. After an earlier restore they may have left from the middle, and the rest is another name's. Both histories leave the same rows.

**Not tried.** The pass of [827](827-a-moved-file-loses-its-record-in-a-restore.md) could bring each listed tail's key to its home, which would end the first case without an append. To serve a tail without its key would let in anybody who was ever allowed to read it.

## The fix

1. *The key.* The pass takes each listed tail that is younger than its home's loss to that home. If the last extent is missing, the home stores an empty one with the key in its place.
   Until the pass has ended, a home that lacks a reader's extent says "retry", where it said "no such file".
2. *The branches.* An entry remembers the last 64 branches that its tail has left, and the pass restates those that the home lacks. A file that never left the trunk pays nothing, and the longest list is 1.6 kB.

The objection above stands: it fails, with an error, beyond 65 lost branches. Each of those takes a reboot of most voters or a failover amid a transaction, and then an append to that file, all since the backup. A replica
cannot tell that it has diverged after more than 64 leaps either. Branches that were left before this release are not remembered.

**Considered.** To rewrite the file as one version when the list is full has no such limit. But an appender need not be allowed to read the file, and one line would then cost a copy of a log of any size.
To put the list into the branch's id does not work: the way back needs the offset of every fork.

**A near miss.** At first every append added to the list. Replicas apply old log entries after an upgrade, so two could have ended with different entries. The append now asks for it, in a field that old entries lack.

**Tests.** `so_can_those_before_two_and_before_as_many_as_an_entry_remembers` and `and_those_before_a_lost_last_append` in `keeper/branches.rs`, which were expected to fail until now.
`a_tail_whose_beginning_is_out_of_reach_is_not_restored_as_empty` now loses 66 branches, since two no longer put anything out of reach.
