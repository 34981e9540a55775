# The log on the disk: raft-engine, or files of our own

## The problem

raft-engine took 2 µs of CPU for each entry on each replica, of the 24 that `bench op create` may use, and a write to a real disk took
over a millisecond. It grows its files with `fallocate` until it has some to reuse, and a sync of new blocks costs more:

| 8 KiB and `fdatasync`, ext4 on a virtual disk, µs | median | slowest 1% |
|---|---|---|
| appended | 313 | 849 |
| after `fallocate` | 243 | 595 |
| over zeros | 129 | 532 |
| over zeros, `O_DIRECT` | 125 | 346 |

## The options

We built a ring of 8 MiB files, filled with zeros in advance, with one checksummed frame for each write. The first frame of a file
restated every group, so nothing was ever moved and no digest of records was needed. The last commit with raft-engine is `3d44015`.

On a quiet machine, with 16 cores for the servers, three runs each in turn:

| `bench op create` | raft-engine | our own |
|---|---|---|
| tmpfs, a second | 93,800, 100,500, 103,600 | 99,900, 103,500, 103,900 |
| tmpfs, slowest 1% in ms | 13.2, 11.6, 10.2 | 9.9, 10.1, 10.3 |
| a disk that all five voters share, a second | 79,400, 82,800, 85,400 | 82,400, 85,400, 83,600 |
| that disk, slowest 1% in ms | 12.8, 13.1, 12.4 | 17.8, 16.3, 19.0 |

Our own gained 3% or less, within the noise, for 550 more lines between an answer and its disk. On speed it would not have stayed, and
we had begun to take it out. **It stays for another reason.** A voter has to [know when it has lost writes](old-disks.md), and our log can tell
damage from a torn last write, by the whole frames that follow. raft-engine drops those without a word.

## The wrong guess

That a cheaper write would show. It *was* cheaper: in one run each on a busy machine, 97 against 144 µs on tmpfs, and 674 against 1,354
on the disk. But one write serves all that has gathered, so a slower one only makes the batches larger, and the cores were full either way.
The worse tail is probably the zeros, which were synced 8 MiB at a time. They are now synced a megabyte at a time, which has not been measured.

## What a review found

- **A damaged first frame hid its whole segment.** The newest segment was chosen by that frame's sequence, before any checksum. With the
  sector zeroed, the segment passed for a spare and the log for one that had lost nothing. The test of damage had begun at the second frame.
  Now the unused rest of every file is searched for a pair of frames of the newest sequence or a later one. A sequence that is found so is not
  used again. A node with no sound frame at all also used to ignore the finding.
- **Recovery did not sync the directory.** A process that was killed while it made a file could leave a name that was not durable, and the
  next would write entries there. [The test of power cuts](fjall-or-rocksdb.md#power-cuts-that-tear) now holds this in place.
- Nothing had torn a write over a segment's last use, or filled the disk under the log. Tests now do both.

## On a real disk

Under `create` a voter made 350 to 480 synced writes a second with raft-engine, and the longest in a second took 8 to 51 ms.
With our own it made 740, and the longest took 18 ms. We did not separate what flushes of the store, new files and the other voters on that disk add to it. A stall of one
voter's disk need hold up nobody, since [it does not wait for its own](applying.md).

On the quiet machine, with all three regions on one disk and 100,000 files, `main.toml` kept every wait bound at 150,000 a second, and its closed
loop did 281,000 (one run of 4 s each).
