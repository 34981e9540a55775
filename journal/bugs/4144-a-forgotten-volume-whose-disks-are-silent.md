# 4144: a restored registry loses the files of a volume whose disks are all silent

**Showed.** The registry is restored from before a volume was opened, and no disk of that volume answers until its number has been given out again. Its files cannot be read even once the disks are back, though their own shards lost nothing. `status` counts them as lost. It was left by [2563](2563-a-restored-registry-stranded-files.md).

**Why it is open.** While the disks are silent, the registry cannot tell a forgotten volume from one that was never opened. To wait for all disks would let one dead storage node stop every new volume after each reboot of the voters.
So no rule of the registry's can mend it with the present ids. Ids that are never given out twice would, but the catalog has no gaps, and that changes a stored format. `vouch --accept-loss` now says to start every storage node.

**Test.** `they_can_be_read_once_the_disks_do_say_so` in `keeper/restored_registry.rs` is expected to fail.

## The second attempt, which ended it

The review of b8b6e82a saw that a number may be given out twice if it gets the same geometry: late disks then hand their blocks to its new site as strays. So from format level 3 on, a volume's geometry is its number modulo three (`registry/numbers.rs`).

The catalog has no gaps, so the numbers between are opened too. In the review's trial those got disks, which triples the places of a disk. Here they stay *unused*, with no site, until they are wanted or a disk is found with their blocks. For that, a storage node now names all its volumes to the search after a restore, and not only those beyond the catalog's end.

**Cost.** Up to three times the numbers in the catalog and in each mirror, with a few bytes for each unused one. Volumes from before `finalize` still depend on the search.

**Test.** The test above now passes. The one that demanded the loss is gone.
