# 2213: a mounted snapshot shut out its own owner

**Found by.** The review of f470ff93.

**Showed.** Alice made a snapshot of her private directory below a team's. Root mounted it, and its top had mode 000.

**Cause.** The kernel checks such a mount, so all directories above the source are folded into the top's permissions. That always took the owner and group of the nearest.

**Fix.** Permissions are folded only where the result is exact. Otherwise the top shows its own, the kernel keeps no name in it, and the mount checks each caller there against the directories above. The kernel still checks all the rest.

**Options that lost.** A first fix tried each owner and group on the path, took the pair that kept most, and trusted that the snapshot's maker had passed all those directories. Alice stayed shut out of a snapshot that root had made: no mode can say "she, if she is in the team". Checking every `open` in the mount, as a mount of the whole tree does, costs more and gains nothing. It was not built.

**Cost.** On such a mount each path and each `opendir` makes one request to the mount's process. Anybody whom the top's own mode admits can `cd` to it, and sees nothing there.

**Test.** `folded_permissions_give_everybody_just_what_the_whole_path_did`, `a_mounted_snapshot_lets_in_just_those_who_passed_every_directory_above_its_source`, `2213-mounted-snapshot-shuts-out-its-own-owner.py`.
