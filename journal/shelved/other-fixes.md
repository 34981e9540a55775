# Fixes that came with the shelved work

**Verdict.** Dropped. The main line mended the same faults in its own way; see [bugs/](../bugs/README.md).

What follows describes commit `c15dc10`, not today's code.

## History ages by its shard's uptime

With several replica sets, time goes on while one set is down. So its outage counted toward the retention of its files, which nobody could restore meanwhile.
And if it returns cut off from the others and takes writes, its time leaps when it hears them. In the simulator a file that it had removed 20 s before was
then purged, with a retention of 300 s.

| Option | Why not |
|---|---|
| Stop time while any set is down. | No lock or claim would run out. |
| Each node discounts the leaps that it has seen. Built first. | A leader that started after the leap pruned early, and the outage itself still counted. |
| Log each leap. | The leader can die between the leap and that entry, and a gap in a log looks just like an idle shard. |
| **Log the time that was served.** | Chosen. Whatever is not logged does not count, so a crash can only keep history for longer. |

A leader adds up steps of half a second, and leaves out any that took over 1.5 s. While its shard has history, it logs the sum once a minute, or 64 times in a shorter retention.
The shard keeps 128 readings. In a unit test of ten days, a day's retention then ends less than 45 minutes late. Each change of leader adds up to a minute.

## A lost append

An append that was lost with its region left the file unreadable from there on. Its earlier bytes stayed, but their length was only in the history.

We first meant to hold the version before each append, like a replaced one. But a log would then hold and release a version at every save, and after a move
that version is under a name that the user may not know. The tail already has a row for each length, so **each row now has the time of its append**, which costs 8 bytes.
`restore --at` finds the length by binary search and copies that much. Nothing is held or released, and it works for as long as the file is kept.
If it brings back a replaced version, it cuts that back to the date too. Those are two steps, and a reader can see the longer version between them.

## Finding the newest version of a file that has moved

A grant looked the descriptor's old name up. If another mount had moved or removed the file it found nothing, and the holder read what an earlier
holder had replaced. Nothing leads from an inode to its entry. These options were reasoned, and the last was built.

| | Against |
|---|---|
| `ESTALE` whenever the name no longer holds the file, as NFS does after a remove | It fails the common case, in which a holder moves a job's file to `done/` or renames a new one over it, and the next holder reads what it had opened. |
| The lock's row keeps the last version that was saved under it | It misses saves that took no lock, and the row goes with the lock. |
| A row for each inode, at its home, that says where the file is | Every move would take a third shard. |
| **The history of the old name says where the file went** | A moved file's row is longer by a directory id and a name. The trail ends with the retention period. |

`Locate` answers "here", "ended so" or "moved there", and the client follows. A file that is in place costs the one request that the lookup did. Where the trail has been pruned we
fall back on the first option.

At first `Locate` checked a user's way to the directory only as of the call. So whoever had once read a file got a version that was saved and removed while its directory
was closed, once that was opened again, and learnt names in closed directories. In a directory that had been removed the check never ended. It now goes by the time at
which the file left its name, as a restore does.

**The same gap gave `ESTALE` at `open`.** The kernel walks a path again only once. A thread's lookup could find a draft that had ended by the time of the open, whose version
was then looked for by name, and had been replaced. Now that version is located. A draft that has *failed* by then is held through the second walk, and an open to write
shares it from when it took hold. `O_RDONLY | O_CREAT` opens the file of whoever was faster, without a second walk. We were told of 0.3% of opens, and did not measure a rate:
a test of 3,840 opens in four threads failed within its first third.

## What a lock does not cover

**A file that replaces the locked one.** POSIX puts a lock on the file, and lets anyone rename over it. `put --replace` is that rename. A test shows the same on a local disk and on two mounts.

**A directory, between mounts.** Linux's `flock` calls the file system only if the open file's operations have a `flock`, and otherwise locks the kernel's own inode
(`fs/locks.c`). FUSE's operations for directories have none (`fuse_dir_operations` in `fs/fuse/dir.c`). We saw that too: two mounts each granted the lock, and `/proc/locks` listed both, on
two devices. So the mount gets no request that it could pass on or refuse. Its `opendir` looks like that of any listing, and a reply has no flag that
forbids locks. Watching `/proc/locks` would come after the grant. Only a change to the kernel can mend it. An exclusive `fcntl` lock needs a descriptor that can write, so a directory gives `EBADF` anywhere.

## A false end of file after an append

An audit found that a reader at the end of a file got one empty read after each append, however long ago. The mount drops the last page while it answers that read's `GETATTR`, since the page has zeros beyond the old end.
But that makes the kernel discard the reply. The mount now also stores the file's last byte, which sets the length. Not dropping the page would let a second reader see the zeros.
The audit's repeat found that a second reader's reply was still discarded, in 12 to 21% of tries, so every `GETATTR` of the file now waits for that.
If the byte cannot be had within a second, the read still ends at the old length.

## The last second

The registry hears of a generation up to two heartbeat periods after a write. So a copy that lacked only the last second of a node's life passed, and if all disks were such
copies, `status` said OK. No counter can close that gap unless each write waits for the registry. Only the records of files know of those writes.

So a disk that has been restarted is no witness until it has been compared with its peers. A volume that has no witness is audited, but only for files that can have been open
at the end: those born no more than `abandon_after` and one sweep before the youngest file on the disk. Records are ordered by birth, so older ones are not read. Meanwhile
the volume counts as degraded, as it does anyway while its disks are compared. One node's restart, or a rolling one, sets off no audit.

A file that is still open has no record. So each shard logs that an audit begins, and gives any file that was born before then a copy chore for its own region when it is saved.

The price is that a region's power cut now has one node look at a day's files. That has not been timed on a large cluster. The other option, reasoned about, was a chore
that confirms every new file in its own region: it would cost every publish, and not only a power cut.

## When `EIO` is right

An audit saw `EIO` from a read that had waited through a cut of 37 s, with a retention of 6 s. We repeated that, with the region's storage paused so that reads had to wait, and
two descriptors on each of six files. Those that were left alone, moved, appended to, or rewritten just before the storage woke gave their bytes. Those that were rewritten or removed early
in the cut gave `EIO` 5 s after its end, and `restore` could no longer bring them back. So that answer was right: a region that is away holds purges back, and they follow when it returns.

Reading the code for other ways to `EIO` found two that were wrong, and tests confirmed both.

- A descriptor that can write looked its version up only at its first read: by name, and then at the time of the open. That time could have been pruned while the version was
  still kept, or even live under another name. It now keeps the entry that it opened, and [locates](../locks-and-claims.md) one that it has saved.
- A read that an append overtook asked for the longer tail as of its own, earlier time. A replica that was behind, as after a cut, took the tail for purged.

## A write just after the primary's death

A forwarded write that was still looking for a leader when the primary was found lost always ended as unknown, although it had been sent to nobody. The runbook's test met that once.
It is now refused, unless an attempt is under way. With every voter killed and a write 0.3 to 1.0 s later, **one simulated run of eight still ends as unknown**. That answer is safe, but the cause has not been found, and that test is not in the suite.
