# 2565: a close after a restore confirmed a file that could not be read

**Found by.** A tester of restores.

**Showed.** A `put` had stored spans in volumes that were opened after the backup. It closed after the restore, with 0, and `cat` said "retry" for ever.

**Cause.** A save is checked by the epochs of its sites. The restored registry gave a new volume the lost one's number, and its first epoch too.

**Fix.** Besides [2563](2563-a-restored-registry-stranded-files.md): after a leap, each new site is logged with a `PassEpoch` that skips a number of epochs which follows from the leap's term. The writer then sees a changed site, asks its disks, and stores the span anew.

**Options that lost.** Raising `first_epoch` where the leap is applied is shorter, but old and new replicas would differ. Epochs that rise with each leap would be exact, but one epoch of the cluster has 65,536 of them, and a restored registry cannot count its lost leaps. Neither was built.

**Cost.** One more amendment for each new site, once the registry has ever leapt. Two leaps draw the same number once in 32,768 times, which matters only where 2563's fix has failed too.

**Test.** `a_file_that_was_open_in_a_forgotten_volume_can_be_read_as_soon_as_it_is_saved` keeps the disks from answering, so that this fix alone must do. `tests/regressions/storage/2565-close-after-a-restore-confirms-a-file-that-cannot-be-read.py`.
