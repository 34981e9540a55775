# 1193: lost appends can hide the appends before them (open)

**Showed.** In the simulator. A log was moved to another replica set, and the set with its extents is restored. The appends of the lost time are lost writes. But those that the backup has can fail to be read too, in two ways.
They stay on the disks, and no read gives wrong bytes.

1. *Until the next append.* The entry's key was stored with its last extent, so the home cannot tell the entry's holder from someone who guesses. Any append stores a new key.
2. *For good, by the present name,* if the home has lost two whole branches in a row. Each branch takes a reboot of most voters, or a failover of the coordinator.
   `restore --at` of a time before the backup still works while the name's shard has the history.

**What was built.** Each branch now restates its parent ([1191](1191-a-lost-branch-hid-the-bytes-before-it.md)). That bridges one lost branch. It cannot bridge two, since an entry knows only the branch that it is on.

**Why more of the same is no fix.** An entry that remembers n branches fails at n + 1, and none knows when the backup was made. One that remembers all grows with each reboot.
Nor may the home guess that the lost branches left from the end of what it has. After an earlier restore they may have left from the middle, and the rest is another name's. Both histories leave the same rows.

**Not tried.** The pass of [827](827-a-moved-file-loses-its-record-in-a-restore.md) could bring each listed tail's key to its home, which would end the first case without an append. To serve a tail without its key would let in anybody who was ever allowed to read it.

**Tests.** `so_can_those_before_two` and `and_those_before_a_lost_last_append` in `keeper/branches.rs`, which are expected to fail.
