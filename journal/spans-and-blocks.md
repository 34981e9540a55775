# Spans and blocks

## The problem

Most files are small and most bytes are in large ones. A read of 64 KiB should meet one or two disks,
and a whole read all of them. A file of 2 MB or more may cost at most 1.55 times its size at 4+2, and
1.45 times at 10+4. Repair has to rebuild the spans of files that are not saved yet, and so have no record.

## What was chosen

**A data block is a contiguous stretch of its span.** The other option was stripes of small cells. Stripes let a
reader with a small window use every disk, but each block is then gathered from many pieces of the
writer's buffer, and scattered again at the reader. Contiguous blocks are slices, and nothing is copied. The price is
that reading ahead goes by whole spans. Stripes were not built or measured.

**A full block is 4 MiB**, so a span is 16 MiB at 4+2 and 40 MiB at 10+4, though the format allows 64 MB. At 4+2 a
span of 64 MB is 96 MB with its parity, so only a few fit in a client, and a failure or a hedge moves 16 MB a
disk. With 65,536 spans the longest file is 1 TiB at 4+2 and 2.5 TiB at 10+4.

**Blocks are not padded to whole pages.** By arithmetic, padding would make the worst file just over 2 MB cost 1.457
at 10+4, because the checksums then always spill into one more 4 KiB allocation. Unpadded it is 1.430.

**A span is kept as three copies if its blocks would be under 64 KiB**: under 256 KiB at 4+2, and 640 KiB at 10+4. Below
that a short read meets more than two disks, and a write pays 6 or 14 fsyncs for a few pages each. The
worst such tail, after one full span, brings its file to 1.523 or 1.425.

**A block's id is its whole description**: volume, file, span number, geometry, span length, span checksum and
index. It is the name of the block's file, which has no header. So one directory listing tells repair all it needs,
and tells a boot how much is used, without opening a file. The disk's identity and its epochs are names of
empty files too. A name appears atomically, and needs no room on a full disk.

**A page's checksum is bound to that id and to the page's number**, by an xor. It is computed once by the writer, and
is the same in every region.

**A write's epoch is compared, and never stored.** Had disks learned epochs from writers, one made-up number would
close a volume for ever. Only a node can raise one. A write checks the epoch again after its block shows, which takes
no lock: either it fails, or every listing under the new epoch has the block. A test raises the epoch before each file
operation of a write in turn, and fails when that second check is taken out.

## Measured

Release build, one region on loopback, TLS, data on tmpfs unless said. The 32-core machine was shared with other
builds and tests, at a load average near 300, so sizes can be trusted and speeds are a floor. One run each.

| | 4+2 on 8 nodes | 10+4 on 16 nodes |
|---|---|---|
| allocated on disk for each byte, 500 files of 2 MB | 1.511 (ext4: 1.514) | 1.405 |
| the same, one file of 10 GB | 1.501 | 1.401 |
| `put` of 10 GB: peak memory, time | 267 MB, 10.1 s | 301 MB, 9.8 s |
| `get` of 10 GB to `/dev/null` | 243 MB, 5.9 s | 272 MB, 5.9 s |
| the same with two nodes killed | 275 MB, 6.1 s | 320 MB, 6.7 s |

The 10 GB came back identical. `put` used 17 CPU-seconds and `get` 8. On ext4, a `put` of 2 GB from a pipe took 3.8 s
and 242 MB. `bench op` with files of 2 MB at 10+4, three runs of 3 s: write 1.07 to 1.23 GB/s, read 2.06 to 2.24 GB/s.
At a load average near 75, and before buffers were reused, single runs gave up to 1.4 and 3.5 GB/s.

## Wrong guesses

- **That memory is what is in use.** With 128 MiB read ahead, a `get` peaked at 500 to 620 MB, and with 80 MiB still at
  440 to 470. Buffers are filled on one thread and freed on another, and mimalloc keeps them. Having it return memory at
  once gave 250 MB, but nearly three times the system time. A pool of the buffers that frames arrive in gave 300 MB.
- The same cause was 57% of a storage node's profile under reads: the kernel zeroing huge pages for each of many
  blocking threads. With a pool for each disk it was 1.3%.

## Known limits

- A boot lists every block, and each page of a listing reads its volume's whole directory. That suits thousands of
  blocks a volume. Short blocks have since been [packed](packed-blocks.md).
- Blocks that vanish behind a running node's back are counted as used until it restarts.
- CRC32C stops accidents, not forgery. At first somebody who might write, and might read a file, could plant other bytes
  with the same checksums where one of its blocks had not arrived yet. Now the random part of a file's id is the hash of
  a key that only its writer has, and a storage node asks a client for that key. A block that is there cannot be changed.
  The writer itself could still store [two texts](one-text-for-a-span.md), until ids were given a digest.
