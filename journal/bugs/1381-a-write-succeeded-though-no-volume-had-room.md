# 1381: in a full cluster, a file of a few megabytes still failed only at its close

**Showed.** The audit filled 8 disks until `put` refused 2 MB. `df` then had 3 MB available, and on a mount every `write` of a file of up to 3 MB succeeded. Only the close gave `ENOSPC`, which many programs ignore.

**Cause.** The room that nodes post to their clients was the sum over all disks. A span needs a block on each disk of one volume, so the fullest of those decides.

**Fix.** Once no volume has room for a full span, the room is that of the best volume (`StorageView::longest_file_bytes`). In one run, files of 1.8 and 1.5 MB were refused at `write`, and one of 1.2 MB was saved.

**Left.** Room is reported twice a second, so a file that another has only just crowded out still fails at its close. With more than 8,192 volumes of one geometry the sum is used until no volume is open, since the search runs under the registry's lock.

**Test.** `write-succeeds-though-no-volume-has-room.py`.

**A second reader** found that the first version counted coded volumes that writers are never offered, and could have refused a file that copies would have held. It now goes by what is offered.
One case is left: a writer that meets a nearly full disk avoids it, and may then store a long file as copies in the moment before the registry calls the region full. A mount refuses that file.
