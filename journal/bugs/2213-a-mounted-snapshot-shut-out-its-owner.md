# 2213: a mounted snapshot shut out its own owner

**Found by.** The review of f470ff93.

**Showed.** Alice made a snapshot of her private directory below a team's. Root mounted it, and its top had mode 000.

**Cause.** The kernel checks such a mount, so all directories above the source are folded into the top's permissions. That always took the owner and group of the nearest.

**Fix.** Each owner and group on the path is tried, and the pair that keeps most is taken. Permissions alone cannot show that Alice is in the team, but the snapshot's maker is known to have passed all those directories.

**Options that lost.** Checking each caller in the mount would be exact, but a mounted snapshot has nothing that learns a caller's groups, and each `open` would leave the kernel. It was not built.

**Cost.** If root has made the snapshot, Alice is still shut out of such a mount. She can read it at `/.snapshots` on a mount of the whole tree. `folded_permissions_admit_the_owner_of_what_root_has_made_a_snapshot_of` is expected to fail.

**Test.** `folded_permissions_give_nobody_more_than_the_whole_path_did`, `mounted-snapshot-shuts-out-its-own-owner.py`.
