# 2560: after a restore, the pass removed files whose blocks had moved since the backup

**Found by.** A tester.

**Showed.** Storage nodes were added after a backup. After the restore, between 93 and 245 of 600 files that nobody had removed were gone, and `status` said OK.

**Cause.** The pass asked the disks that the restored registry listed. They had erased their blocks as surplus, and their "missing" was taken for a purge.

**Fix.** A span now counts as erased only if all of these hold:

- its disks lack it *under the registry's epoch*. A disk that has been relieved enforces a later one, and refuses the question;
- no disk of any region lists it, and every storage node of the map has been heard;
- its volume is not suspect. A disk that finds the registry to have lost an epoch now reports the volume as suspect before it has the epoch raised, so the evidence is not lost. That covers nodes that the restored map does not know;
- its disks still lack it after those questions, since a stray may have been handed back meanwhile.

**Options that lost.** Disks could remember each purge, which would be positive evidence. That is a new format on every disk, and says nothing of purges before the upgrade. It was not built.

**Cost.** For each volume with an erased file, the pass lists that volume on every disk. While any disk is silent, or in a volume that has moved, a purged file can stay listed; `check --contents` names it.

**Test.** `2560-restore-from-a-backup-removes-files-whose-blocks-have-moved.py`. It keeps the map, so the case of unknown nodes was not run.
