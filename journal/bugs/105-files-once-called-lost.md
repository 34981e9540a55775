# 105: `sync --contents` skipped files that had once been called lost

**Showed.** A region's storage nodes booted once without their disks. Its uncopied files were marked as lost, and nobody waited for them when the disks were back.

**Cause.** "No such disk" was taken for proof that a block is gone, and only a finished copy cleared the mark.

**Fix.** Only "the block is not there" counts. The mark is cleared (`Task::Found`) by a disk that hands back a block of the file, by a region that
recovers a lost span, and by any attempt at the copy that no longer finds a span lost.

**Test.** The script, and `lab/tests/keeper/stale_answers.rs`.

**Cost.** A file is called lost only once new disks are listed in place of the missing ones, which is after `repair_grace`. The shards' logs have a new task.

**Left.** Between a disk's return and the first of those, which is some seconds, the file is still not waited for.
