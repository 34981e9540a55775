# Locks and claims between machines

## The problem

`flock` and `O_EXCL` succeeded on every mount at once, so they excluded nobody. A lock must hold for a file in all its versions and
wherever it moves, must end when its holder dies, and must not let a holder that was only paused undo its successor's work.

## Where a lock is kept

Both options were reasoned, and the second was built.

| | For | Against |
|---|---|---|
| In the file's entry | It moves with the file, and a save checks it with no other shard. | Every lock and renewal is a version in the history and moves the ctime. A holder cannot renew or unlock once another machine has renamed or removed the file, which lock files routinely are. |
| **In a row at the inode's home shard** | It needs no path. | After a move to another shard, a save under the lock is a transaction. |

A file's inode has its home on the shard of the directory where it was made, so nearly all saves under a lock are one log entry.

## Why it needs no clock to be safe

A lease has a term of 30 s, by counted log time, but the term decides only when *another* may take it. A save names its lease, and is
refused in the same step unless the row still has that holder. So a wrong guess about time costs a lock, and never a write.

A holder that was away for longer than its term keeps the lease if nobody wanted it. Dropping it at once would fail jobs after every
long cut, for no one's benefit. The row goes after an hour.

Waiters poll, at most every 250 ms, and are not served in order. A queue in the shard would need leases for the waiters too.

## Claims

`O_EXCL` has to exclude at `open`, but a killed writer must leave no file. So a claim is a lease on a free name, and holds the empty
file that would be there. Its holder's first save *follows* that file like any other version. When a second client has waited a
second, the empty file is listed, and the same save still fits. If the name is then removed, as when a stale lock file is broken, the
save is refused and does not bring the lock file back.

Everything that needs a free name waits for a claim, not only another claim. Otherwise `mkdir` or a library's `put` could succeed on a
name that `O_EXCL` had just been granted.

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

## How it is checked

`lab::sharing` has clients add unique lines to shared files by appending, under a lock, by conditional saves and by claims, and checks
that each file only grows and has every saved line once. Under the lock they overwrite blindly, so nothing else protects them. Three seeds
in ten freeze a holder for longer than its term. With the shard's check of the lease taken out (`SaveWithLostLock`), the seeds report a lost line.
