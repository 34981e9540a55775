# 124: one failed sync lost, at the next reboot, all that was saved after it

**Showed.** In a model of the kernel: the pages of a failed sync stay in the cache, marked clean. The restarted node built on them, and after a reboot its journal had a hole.

**Cause.** A start synced the last process's writes, which then writes nothing.

**Fix.** A start *writes them again*, and then syncs: the store's journals, its manifests and `version`, and the log's newest segment. Older segments were written again by the start
that left them. The bytes that are written are those that recovery goes by. It is done in place, so it needs no room. The cached pages are dropped first, so that the file system maps them afresh.

**Test.** `124-one-failed-sync-loses-later-files-at-the-next-reboot.py`. The power-cut tests now model the same: later syncs pass over what a failed one should have written, until it is written again.
No real kernel was made to fail a sync.

**Cost.** A start writes up to 8 MiB of log, and the journals, which are kept below about 128 MiB.

**Left.** By reading: when a sync by one of fjall's workers fails, ours can succeed in the moment before that worker makes its error known. The node stops at its next write, and the
start mends the journal. Only a power cut in between would leave an older store than the node had counted on. That is an old disk like any other: the log is played again if it reaches back that far, and otherwise the replica
knows of its loss, and does not vote. So no promise rests on this, and we have left it.
