# 4144: a restored registry loses the files of a volume whose disks are all silent

**Showed.** The registry is restored from before a volume was opened, and no disk of that volume answers until its number has been given out again. Its files cannot be read even once the disks are back, though their own shards lost nothing. `status` counts them as lost. It was left by [2563](2563-a-restored-registry-stranded-files.md).

**Why it is open.** While the disks are silent, the registry cannot tell a forgotten volume from one that was never opened. To wait for all disks would let one dead storage node stop every new volume after each reboot of the voters.
So no rule of the registry's can mend it with the present ids. Ids that are never given out twice would, but the catalog has no gaps, and that changes a stored format. `vouch --accept-loss` now says to start every storage node.

**Test.** `they_can_be_read_once_the_disks_do_say_so` in `keeper/restored_registry.rs` is expected to fail.
