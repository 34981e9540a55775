# One text for a span

## The problem

It was reported that a writer could put two texts with one CRC32C on two regions' disks, and that `check` passed. By reading, less would do. A
writer computes the checksums of its own pages, and a partial read checks nothing else. So three copies could hold three texts, with no collision. And parity
that disagrees with the data gives a reader other bytes whenever a disk is slow, and another region other bytes if the span is copied meanwhile. Each breaks P3.

## The options

| | Regions | Copies | Parity | Cost to readers |
|---|---|---|---|---|
| A writer may write only in its own region | mended | no | no | none |
| A digest of the span, which readers check | whole reads only | whole reads only | whole reads only | hashing all they read |
| A hash tree over pages, which readers check | mended | mended | mended | the same, and a proof with each read |
| A hash of each block in the span's id, which nodes check | mended | mended | no | none |
| The same, with homomorphic fingerprints (chosen) | mended | mended | mended | none |

Only the last was built at first; the hash tree [came later](bugs/895-forged-block-is-read.md), against storage nodes that forge. The target reads fifty times as many bytes as it writes, so the cost belongs with the writer. It is the fingerprinted cross-checksum
of Hendricks, Ganger and Reiter (PODC 2007), and `blocks/src/cross_checksum.rs` explains it. Nothing is stored but 16 bytes in each span's id. Nodes trust
the nodes of their own region. So copying, repair, the scrub's audit, `check --contents` and [readers of whole spans](bugs/860-a-forgery-reached-readers.md) check the digest.

The paper evaluates polynomials in an extension field. Ours multiplies by random matrices, in rounds, because the erasure code's library does that with vector instructions.
A separate program in Python, written from the description, gave the same digests, until the hash tree changed them.

Padding needed care. A writer could withhold the last data block and have parity that implies padding other than zeros. Repair would rebuild the block with zeros, and the
stored parity would then disagree with it. Such a span now counts as damaged.

The digest has 128 bits, so two texts for one id take 2^64 hashes, like the other secrets in `docs/running/security.md`. With 160 bits the layout of the longest file would not fit in a request.

## Measured

CPU time for one span, the best of 30, with `tidewater-blocks` fully optimised, on a shared machine with AVX-512 and GFNI at a load average of 34.

| span | coding it, before | coding it, now | checking all its blocks, over all nodes |
|---|---|---|---|
| 64 KiB in 3 copies | 12 µs | 21 µs | 28 µs |
| 256 KiB at 4+2 | 41 µs | 195 µs | 250 µs |
| 2 MB at 4+2 | 0.9 ms | 2.2 ms | 1.6 ms |
| 16 MiB at 4+2 | 10 ms | 27 ms | 17 ms |
| 40 MiB at 10+4 | 10 ms | 43 ms | 34 ms |

That is 1.5 to 2 CPU-seconds for each GB written, or about 40 cores at the target's 20 GB/s. About half is BLAKE3.

On real processes: one region of 8 storage nodes on tmpfs, the development build, and `bench op` with 16 calls in flight for 3 s. Three runs each, in turn, against a
build with the cross-checksum taken out. The load average from other work was 45 to 123, so trust the CPU time and not the rates. The path of a read has not changed.

| | without | with |
|---|---|---|
| CPU-seconds for each GB written, client and nodes | 6.0, 6.3, 5.7 | 8.6, 8.0, 6.9 |
| MB/s written | 1,335, 926, 1,093 | 807, 935, 1,061 |
| MB/s read | 2,741, 2,375, 2,561 | 1,828, 2,821, 3,168 |

So writing large files takes about 30% more CPU in the writing region. Copying them to the other regions takes no more.

A wrong guess: that the fingerprint would be nearly free. The first version cut a whole block into 64 rows of any length, and took 616 µs for the span of 256 KiB, since the library
does the end of each row byte by byte. Rows are now multiples of 32 bytes.
