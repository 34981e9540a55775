# Blocks: a file for each, or packed

## The problem

At first every block was a file: create, write, sync, rename, sync the directory. A small file is nine blocks in three
regions, so nine new inodes and 18 syncs. In the baseline's `main.toml` the storage nodes took 4.6 cores for 800 files a
second. That was on tmpfs. On ext4 it was far worse, as the table shows.

## What was built

A segment is a file with a table of 1,024 slots and then the blocks, each on a page of its own. Whatever arrives while a disk
syncs is its next batch. The bytes are synced, and then the slots.

- **Two syncs for a batch, not one.** With one, a power cut could keep a slot and tear its bytes, so a boot would have to
  read the end of the newest segment, and a failed write would need the same care. With two, a slot is never wrong, the index
  holds only what is durable, and a boot need check no data. One sync was not built.
- **A table in front, not a header for each block.** A boot reads 64 KiB of each segment and none of the data. A damaged slot
  costs one block, where a damaged header in a chain would hide all after it.
- **Holes, not tombstones.** Erasing clears a slot and punches out the pages, so it needs no room on a full disk and frees
  the room at once. Nothing is copied until a segment is down to 128 blocks and 8 MiB, and then only to save its table.
- **No file is kept open.** A segment that was deleted behind the node's back would otherwise go on taking writes.

## Measured

The same binary with the limit for packing changed, on 16 cores of a 32-core VM whose other half was busy with builds, which also
shared its disk. Servers had 10 cores and the load 6. Runs are of 2 or 3 s, and each figure is one run. "Files" is the
store as it was up to commit `9e3226d`, and "more" is `a7277fd` with `MAX_PACKED_BYTES` raised.

| | files | up to 256 KiB packed | more packed |
|---|---|---|---|
| ext4: `write` at 10+4 (blocks of 200 KB), MB/s | 178, 291 | 1,182, 1,055 | |
| ext4: `write` at 4+2 (500 KB), MB/s | | 1,104, 1,111 | up to 1 MiB: 1,185, 1,257 |
| ext4: 1,000 small publishes a second, storage cores; slowest 1% | 7.8; 332 ms | 3.2; 23 ms | |
| ext4: `main.toml` at 100,000 a second, the same | 2.9; 35 ms | 2.5; 45 ms | |
| ext4: `read`, from the cache, MB/s | 7,539 | 7,084 | |
| tmpfs: `write` at 10+4, MB/s; storage cores | 2,621, 2,988; 7.6, 8.0 | 2,928, 3,058; 6.9, 7.3 | |
| tmpfs: 2,500 small publishes a second | 6.1; 59 ms | 3.8; 19 ms | |
| tmpfs: `main.toml` at 100,000 a second | 2.2; 14 ms | 1.8; 31 ms | |
| tmpfs: `read`, MB/s | 6,605 | 6,628 | |
| tmpfs: `bulk.toml` at half scale, MB/s read | 4,440 | 4,912, 4,451 | all: 5,848, 4,903 |

Packing wins by far where many short blocks are written to a real disk. At `main.toml`'s 500 files a second it saves a sixth of the
storage nodes' CPU, and the slowest publishes were slower in both of its runs, which we have not explained. In `bulk.toml` the load's cores were full,
and packing everything was ahead both times, though the storage nodes' CPU for each byte was lower only once. It was not run on ext4, for want of room.

## The choice

**Blocks up to 256 KiB are packed, and longer ones keep their files.** That takes in every span that is kept as copies, and at 10+4
the median file of 2 MB. Beyond it packing gained a tenth or two, and it costs memory: about 87 bytes a block. A disk of 20 TB holds five million full
blocks, and a node may have a hundred disks. Long blocks in files also need no common queue.

With a million packed blocks, a disk opened in 1.5 s with a cold cache (ext4, a build with little optimisation) and its index took 87 MB.
Beyond two million, short blocks get files too. So the index and the tables that a boot reads have a bound.

## What failed

- **A segment's length did not shrink.** Its holes were free, but the test that passes three times the capacity through a cluster
  adds up the lengths of files, as an operator might. Segments are now cut off after their last block. Holes in the middle still count
  in `ls -l`, so copy a disk with a tool that keeps them.
- **A boot passed over any segment that it could not read,** so that one bad sector would not cost a disk. But one passing error then made a
  thousand blocks read as missing, on a disk that said it was healthy. A review found it. Now the disk does not open. The price is that a
  table which can never be read costs the whole disk. One that reads back damaged still costs only the slots that are hit.
- **Crashes leaked room.** Bytes stayed, uncounted, if a crash came before their slot was written, or between clearing it and punching. The test
  counted only slots. It counts bytes now, and a boot cuts off each segment's end and punches its gaps. What that adds to a boot is not measured.
- We expected tmpfs to show the gain. It hides most of it.

## Known limits

- A boot still lists the name of every long block.
- The index says that a block is there until a read or the scrub finds otherwise, even if its segment has been deleted.
- On a file system that copies on write, clearing a slot needs a little room. Where holes cannot be punched, room comes back only with whole segments.
