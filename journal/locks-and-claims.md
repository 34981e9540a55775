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
long cut, for no one's benefit. The row goes after 30 days, or after an hour if its shard has over 256.

Waiters poll, at most every 250 ms, and are not served in order. A queue in the shard would need leases for the waiters too.

## Shared locks

At first they asked nobody, and an upgrade checked whether the file had changed. That let SQLite lose commits. Now each mount that has shared locks on a file has a row of its own beside the exclusive one.

A lease lists its bytes, and shared and exclusive leases conflict only where those overlap. Whole-file leases would be fewer requests, but by reasoning SQLite would livelock on them: each writer holds a shared lock while it
asks for its reserved byte, and keeps new readers out with another. Exclusive leases still exclude each other whatever their bytes, since a save is of the whole file.

A shared lease simply ends with its term, so a writer need not remove any number of them. A request for an exclusive lock names its mount's shared lease, and so learns if that has ended.

## Claims

`O_EXCL` has to exclude at `open`, but a killed writer must leave no file. So a claim is a lease on a free name, and holds the empty
file that would be there. Its holder's first save *follows* that file like any other version. When the holder renews it, as it does each
second, while a second client waits, the empty file is listed, and the same save still fits. If the name is then removed, as when a stale lock file is broken, the
save is refused and does not bring the lock file back.

Everything that needs a free name waits for a claim, not only another claim. Otherwise `mkdir` or a library's `put` could succeed on a
name that `O_EXCL` had just been granted.

## How it is checked

`lab::sharing` has clients add unique lines to shared files by appending, under a lock, by conditional saves and by claims, and checks
that each file only grows and has every saved line once. Under the lock they overwrite blindly, so nothing else protects them. Three seeds
in ten freeze a holder for longer than its term. With the shard's check of the lease taken out (`SaveWithLostLock`), the seeds report a lost line.
