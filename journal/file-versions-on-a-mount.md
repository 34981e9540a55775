# Files with versions, on a mount

This replaces the model of [detecting-close](detecting-close.md). `docs/using/semantics.md` has the rules.

## The problem

The first design saved a file at its *last* close, hid it until then, and refused to touch it afterwards. A review with unchanged programs found, we were told, that
they lost data and reported success: Slurm's output was empty, a checkpoint made with `mkstemp` never existed, a job with a `timeout` step lost its log, and `flock` excluded
nobody. Each earlier fix had added an exception to P1. The mistake was the question: a mount cannot know which close is the last, and programs do not wait for it.

## What a close means

| Save at | Against it |
|---|---|
| the last close | needs a search of `/proc`, and guesses at what children will do |
| every flush, as NFS does | `echo a > f` shows an empty file, and a killed writer leaves half of one |
| **a flush by a process that has written, or is done with what it opened** | `{ a; b; } > f` shows `a` alone for a while, as on any disk |

The rules now look only at the process that closes. They are `close/mod.rs`, behind a trait for `/proc`, and are tested as a table. Two files that searched for holders went,
and the half-second wait. The crate has grown all the same, by what it did not do before: updates, locks, extended attributes and counters.

**A killed program that never wrote also cancels the shell's close.** In dash, `program > f` is opened by the shell, so nothing else tells a program that was killed before it
printed from one that had nothing to say. The price: a job that prints nothing at all, and whose child is killed, leaves the old `f`, unless it [exits with 0](bugs/304-output-of-ended-workers.md). That is logged and counted.

## Who sees what is unsaved

Strangers on the writer's machine used to see a new file's name, and got `EAGAIN` from opening it. We first meant to keep that. But `flock FILE command` then fails against
a shell that holds a new lock file, and `O_EXCL` says `EEXIST` of a name that no other mount can find. Now a stranger sees what another machine sees, and there is one case less.

**A wrong guess: a descriptor proves kinship.** We counted any process with a descriptor for the file as its writer's kin. `/proc` shows only the inode number, which all drafts
of a file now share. So an unlock saved a stranger's empty draft over the holder's version. Kinship now goes by ancestry alone.

## One kernel inode for each version, and one for each draft

The kernel keeps a length and a page cache for each inode, so sharing one would show a writer's changes to the readers of the last version. An open to write is therefore led to
the draft's inode by `ESTALE`, as `O_TRUNC` was [before](mount-inodes.md). The kernel walks again only once, and tests found three ways to need a third walk: a draft that ended between
lookup and open, a file that was renamed between them, and a name that vanished and came back within the second walk. So the second walk now chooses the draft, and holds it.
An open can still give `ESTALE` if the draft that it shares with its own process meets a conflict at that moment. In a stress of two names under constant replacement, moves and removal, that was
about 40 of 12,000 calls.

That retry has a dark side, which an audit found: a rename whose save failed with `ESTALE` was repeated by the kernel, found no draft, and moved the old bytes with success. A failed draft is now
remembered until it is closed. The same audit paused a mount between the two walks for longer than we remembered the first.

It follows from the many inodes that the mount must keep the locks itself, since the kernel's go by inode.

An open reader follows appends through `fstat` and reads at the end, which ask the cluster at most twice a second. The kernel takes a new length before it drops its cached last page,
by our reading of it, so the mount drops that page first.

## A save whose outcome is unknown

A log is saved every two seconds, and a cut takes about that long to notice, so most cuts leave one save in doubt. Failing the file would end the job; sending the bytes again could double
them. The draft keeps the request, and sends it again before any other. After ten minutes the cluster has forgotten its answer. The draft then looks in the file for what it sent.

## What growing costs

Measured on one machine under other load, with 8 storage nodes: MB written to and kept on the storage nodes' disks, and on the three voters'.

| | storage, one close | storage, growing | voters, growing |
|---|---|---|---|
| a log of 1 GB, in a million lines | 1,502 and 1,503 | 1,504 and 1,503 | 7 and 0.3 |
| 10,000 appends of 2,000 bytes, through one open | 30 and 30 | 30 and 30 | 0.7 and 0 |
| the same, each with its own close | 30 and 30 | **369 and 125** | 168 and 27 |
| 2,000 appends of 16 KiB, each with its own close | 49 and 49 | **172** and 123 | 35 and 6 |
| 10,000 appends of 100 bytes, each with its own close | 1.6 and 1.6 | 0 and 0 | **161 and 30** |

The aim was at most three times one close, and the bold figures miss it. The cost is linear, and the mount sends each byte once. But each close must be durable, which is a log entry
and a page on each voter, and a short extent is three copies that are never merged. What the voters keep includes their logs. `tail -f` on another mount was at most 2.9 s behind the 1 GB log.

A publish with its move makes the same requests as before, three lookups and two writes. `O_EXCL` adds one write, for the claim.
