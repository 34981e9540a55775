# Hard links, and copies that move no bytes

## The problem

`link` gave `EPERM`. Delta Lake, Lance and Zarr commit by `link` and `unlink`, and `tar` could not unpack an archive with links. `cp` and S3's copies read and wrote every byte.

A [joined file](shared-bytes.md) already shares stored bytes, and [slices](slices.md) hide whose they are. So a copy needed only a client. A link needs more, since a program expects two names of *one* file.

## What a program must see

We first thought of a frozen copy, with its own inode number and `st_nlink` 1. From what we know of real programs that would mislead them. Locks made for NFS test `st_nlink == 2` or compare inode numbers.
Newer versions of git compare the inode number of each link in a local clone. Mercurial appends in place unless `st_nlink` is over 1.

Attributes could have been each name's own, or frozen. The first leaks: `chmod 600 a` would leave `b` readable. The second breaks `chmod -R` and `touch`. So they are shared.

## Where the names are recorded

Only the last was built.

| Option | Why not |
|---|---|
| A count at the home, which a removal relays as it does a purge | `link`, `unlink`, `write` would be refused until the relay came |
| Each entry names its two neighbours in a ring | No count beyond two, entries show names in closed directories, and one lost write breaks the ring |
| Each entry has the count | Every link rewrites every entry, and each goes into the history. A 30th backup costs 30 times the first |
| A second entry with the same id and contents | Reads would cost nothing more. But the pass, holds, pins and `check` all rely on one owner for each id |
| **A mark in each entry, and one row with the names** | chosen |

The mark alone refuses a write, so a save pays nothing. The removal that leaves one name clears that name's mark in the same transaction. Otherwise every git object would pay for a count at each `stat`, for good.
The row is on the shard of the first source's directory, so `link(tmp, final); unlink(tmp)` within a directory is two plain log entries.

Nobody knows that a name is linked until its entry is read. A shard that lacks the row or another name says `NeedsCoordinator`, and the coordinator begins again with the locks that the votes call for, usually once or twice.
The client could have named those locks, but would have had to be told the other names.

A listing's rows are stored and cached as bytes, and can take no added field. So their mark is the top bit of the inode number.

## Refusing

Only an owner may link, or any reader could stop another's job. A put that may replace its file makes a new one under that name alone: otherwise one `cp -al` would make a whole bucket read-only.

- **We first let an open with `O_RDWR` succeed**, for the sake of locks, and refused the write. An audit stored into a `numpy.memmap`, which never calls `msync`, and heard nothing. Now the open is refused, as for an immutable file.
- **A log ended for good** if another mount linked it between two of its saves. Now only those lines are set aside.
- After `link` and `unlink` a descriptor's bytes belong to the new name. Dropping them, as for any removed file, would have been a silent loss.
- The mount takes one inode number under two names for a racing rename, and said `ESTALE` to a rename between two links.
- We first treated the kernel's lookups for `link` as those of a rename. But it walks the two paths one after the other, so each link from afar caught up first: 144 to 182 ms at a round trip of 60. Now it takes 69.

## Copies

`Writer::join` is now a patch with several bases. On a mount the original becomes the draft's base, so reads, later writes and notes needed nothing new.

boto3 copies in parts of 8 MiB, and a span has 16 or 40, so no part can share a span by itself. Slices within spans, merged at the end, would need a key for each of 10,000 parts.
Instead the upload keeps one whole copy of the source, and a part only names a range of it.

`check` took every shared record for a suspect, and gives up at a million of those. Its sieve now lets any number of extents agree with a record.

## Figures

One run, on 8 cores of a busy machine: two regions 60 ms apart, 16 shards, tmpfs, optimized without LTO. Medians of 3 to 5 calls in ms, with the slowest.

| | 100 B | 20 kB | 512 MiB |
|---|---|---|---|
| `link` within a directory | 9.1 (10.1) | 3.9 (4.8) | 3.5 (4.3) |
| `link` to another directory | 3.9 (4.0) | 5.3 (5.6) | 5.8 (6.7) |
| `unlink` of those two | 1.6, 4.2 | 1.6, 4.4 | 1.6, 5.4 |
| `link` from the other region | 73 (90) | 69 (69) | 69 (69) |
| coreutils' `cp` | 8.6 (8.9) | 8.8 (10.4) | 11 (12) |
| `tidewater cp`, with its start | 33 (38) | 12 (20) | 27 (36) |
| `CopyObject` | 4.5 (17) | 6.9 (10) | 5.2 (6.2) |
| boto3's `copy`, the last in 64 parts | 12 (13) | 9.8 (10) | 198 (204) |

Writing the 512 MiB took 847 ms. Reading them took 181 ms from the original, 184 from a link and 195 from a copy.
`stat` of a linked file takes 1.0 ms for 0.5. The links up to the 1,000th took 6.4 ms each, and a `chmod` of all of them 42.

For 500 files of 5 kB: `tidewater cp -r` 0.14 s, `cp -al` 2.6 s, `cp -r` 3.4 s.

## What it costs

- **Sharing small files is slower than copying them.** That `cp -r` took 2.7 s with `--reflink=never`, since a share across shards is a transaction. Reading the 500 took 0.8 s if stored, 1.3 s if shared and 1.7 s while linked.
- From afar, removing or moving a link whose row or last other name is on another shard takes two trips: 135 ms. The mount could go straight to the coordinator, but then so would every git object's `unlink`.
- `link` and `unlink` are less robust than `rename` against a restore from a backup: a home that goes back loses the new name's extents.

## Tests that were changed

| Was | Is |
|---|---|
| `refusals.bash` and `programs.rs` wanted `ln` to fail | it succeeds, and a write to the linked file fails |
| pjdfstest and CPython's tests excused links of regular files | they must pass |
| `import` listed hard links as not kept | they must have one inode, after a second run too |
| The test of a full cluster imported 160 links of one file | it imports 160 files of that length |

The new race first had writers in the other region under every fault. One that is cut off never learns its outcome, which the checker needs. So there are two races: all faults with writers in the primary, and killed leaders with writers in both.
