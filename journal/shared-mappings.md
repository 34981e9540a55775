# Shared mappings of a file that is open to write

## The problem

A draft bypasses the page cache, so Linux refused `MAP_SHARED` on it with `ENODEV`. Even `numpy.memmap(path)` failed. That refusal also protected SQLite's WAL mode and LMDB, which use a mapped file as shared memory:
two processes here have two drafts, so each would believe itself alone.

Linux tells a mount little. There is no request for `mmap`, none for the first store into a page, and none for the death of a process that has closed its descriptor. A page fault looks like `sendfile`, and a written page comes from no thread.

## The options

Only the chosen ones were built.

| How to allow it | |
|---|---|
| Open drafts through the page cache, and a stranger's without | The stranger gets a clean `ENODEV`. But the choice is made at `open`, so each `O_RDWR` open would claim, and its reads would bypass the mount's rules |
| **`FUSE_DIRECT_IO_ALLOW_MMAP`** | Reads and writes stay as they are. It is for the whole mount, so `mmap` itself can no longer be refused |

| When to claim | |
|---|---|
| At the first page that is written back | Eight ranks could read one file in numpy's default mode. But two writers would both start, and numpy checks no error unless it is flushed, so the loser would exit with 0 |
| At any fault through an `O_RDWR` descriptor | It would kill private mappings, `sendfile` and SQLite with `mmap_size`, which all worked |
| **At the first fault, if `/proc/PID/maps` shows a shared mapping that can write** | The loser hears of it. The price is that readers in numpy's default mode exclude each other |

The claim is an exclusive lease on all of a file's `fcntl` bytes and one more, by which other mounts tell it from a lock. So the servers did not change.
A fault can be refused only by `SIGBUS`. So each `O_RDWR` open reads the region's last known lock, which takes no trip, and asks the primary only if that is a claim.

**A written page counts as a private write by each opener.** The old rules then give the rest: the opener's close saves, its death leaves an unfinished version, and a pool's `SIGTERM` to its workers harms nothing.
A dying process waits while its pages are written back, and that is when the mount looks whether it was killed. With no changed page there is no such moment. A pidfd [cannot tell whether an `munmap` came first](bugs/2921-a-finished-mapping-was-dropped.md).

**A close saves although a mapping lives on**, since a close that returns 0 promises that. So a killed `open_memmap` leaves zeros. Waiting instead would take a look at `maps` at each close.

## SQLite's WAL mode

A claim on the index is not enough. These were reasoned out before the first run:

- A process that waits for the claim has opened the database and the log already, and locks neither again. It would checkpoint an old log and then delete the new one. So the claim brings both up to date.
- A child can share its parent's index and have its own draft of the log, if it opened that first. So this claim is for one process, and not for its descendants.

The claim is taken at SQLite's first lock on the index, so it needs no `/proc`, and the refusal is one that SQLite tries again.

## What went wrong

- **WAL mode lost a commit**, which my own runs at 10 ms had not shown: [1681](bugs/1681-wal-index-of-a-holder-that-has-gone.md).
- A worker that opened the file after another had been killed got `ECANCELED` at its close. A living opener now answers for all the pages.
- **A mapping mixed two versions**, and saved the mix. It had begun in a cut without a claim, and a fault after the heal took one and moved its draft. The audit found that. Only a draft that has no mapping yet moves now.
- The WAL test hung, on [an old fault of unlocks](bugs/1680-unlock-fails-for-a-relatives-close.md).
- A claim moved its draft to the newest version only if no page had ever been cached. A process that had mapped privately before then lost its update at an unchecked close. The kernel drops the pages at each `mmap`, so a first mapping's claim now moves it anyway.
- I refused a linked file's pages only when they were written back, so that numpy could read one. `memmap(path)[0] = 7` then exited with 0 and saved nothing. It is now refused at the open, or at the fault if the link came after that.
- From afar, the workers of a new sparse array each got a draft of their own, and some got `SIGBUS`. It stopped with the commit "Add hard links, and copies that share stored bytes".
  I take the cause from that diff: the client had left the holes out of a new file's length, so the parent's draft followed no known version.

## What was run

Besides `mappings.rs`: for 45 s, twice, four processes on three mounts in two regions raised a mapped counter, and four wrote to a WAL database and were killed at random, while a metadata node was killed every 5 s.
The counter had all of its 589 and 590 steps, and the database all of its 375 and 383 commits. A mount that was stopped for 33 s lost its claim, and its connection then got "locking protocol". `fsx` ran 8,000 steps.

Filling and syncing 32 MiB through a mapping took 0.13 to 0.24 s, and writing it 0.06 to 0.26. A rename with all those pages unsynced took 0.7 s, since a mount can ask for them only by invalidating them.
