# Saving seeks

## The problem

The user's 60,000 disks seek 100 times a second. At 10+4 the median file of 2 MB was on ten of them. A range cost two seeks, since a block's sums were at its end. The scrub read everything twice,
once over the network, and a rebuild took what it liked from the ten disks that it read. [An earlier attempt](shelved/slow-disks.md) with three copies read five times as fast, and saved a third as fast.

## How it was measured

**No real disk was capped.** `scripts/bench-seeks` runs 16 real storage nodes whose file operations wait at a modelled arm (`crates/cli/examples/spinning_node.rs`). Each read is a seek, as is each
dirty stretch at a sync, and the journal when a file has grown or a directory is synced. No data is cached, and every inode is. In the *capped* model seeks and bytes have separate limits. In the *summed* one their times add up, as on
a real disk, but with no elevator. Each figure is one run of 4 to 6 s, or 2 s for saves, on 8 cores, with 100 calls in flight and `bulk.toml` at half scale. No answer was wrong, and no call failed.

| Capped | Before | After, with both settings | Aim |
|---|---|---|---|
| reads of 2 MB a second; seeks for each | 154; 10.2 | **832**; 1.0 | four times: met |
| saves of 2 MB a second | 462 | **279**, or 60% | 80%: **missed** |
| the same with 16 in flight | 204 | 154, or 75% | |
| reads of 64 KiB a second; seeks for each | 566; 2.4 | 1,248; 1.0 | |
| `bulk.toml`, MB/s; of the disks' rate | 1,512; 63% | **2,110; 88%**. Another tree: 86% | 75%: met |
| of that, with a dead disk | 87% | 97% | |
| and a rebuild | 72% | 92% | |
| and a scrub without a pause | 72% | **94%** | 80%: met |
| *summed*: `bulk.toml`, the other tree | 772; 32% | 1,102; 46% | |

The rebuild had ended by the end of the last load, so the row with the scrub had it for only a part of its time. Before, 17 volumes were left. In the summed model full blocks alone could reach 74%.

## What was built

**Sums beside their pages** (`blocks/layout.rs`, disk format 6). Each 256 KiB is followed by its rows and a copy of the footer, and one `preadv` sorts bytes and sums into two buffers. A range reads on to the end of its group, about
110 KB or 0.7 ms, to save 10 ms. From the page cache it skips that. Sums after every page would have needed the group's 64 rows all the same. Caching all sums would take 0.5% of the disks in memory.
The copies of the footer must agree, or a scrub that read only the last would pass a block whose first range fails. By itself this gains `bulk.toml` next to nothing: 6.9 seeks an operation, and 46% of the disks on the tree
where the settings give 86%. It is the ten seeks of whole files that count there. On tmpfs, reads and writes of 2 MB were within 5% of before, in three runs each.

**Three copies up to a limit, packed** (`copies_up_to`, `spinning_disks`). A batch costs a disk three seeks however many blocks it has, where a file cost three for each.

| For 2 MB, calculated | Failures borne | Room | Disk ms a read | A lone save | 50 reads and a save | Most saves, against 10+4 |
|---|---|---|---|---|---|---|
| 10+4 | 4 | 1.4 | 113 | 439 | 6,100 | 100% |
| 4+2 | 2 | 1.5 | 53 | 200 | 2,870 | 93% |
| 2+2 | 2 | 2 | 33 | 147 | 1,810 | 70% |
| one copy and 4+1 | 2 | 2.25 | 23 | 210 | 1,380 | 62% |
| **three copies** | 2 | 3 | 23 | 130 | **1,300** | 47% |

The user reads fifty bytes for each that is written, and saves 130 files a second on 20,000 disks, so saves do not queue. Copies are then the cheapest to read *and* to write, and by the user's sizes take 0.4% more room in all.
They lose only when disks do nothing but save, so that seeks are shared and bytes decide. No layout in the table that reads four times as fast keeps 80% there. The middle three were not built for this:
2+2 needs a third pool of volumes, and a copy with a code needs blocks of unequal length. We had guessed that packing would bring saves to 80%, since the earlier attempt blamed the files' syncs. It brought them to 60%.

Both settings were at first off by default, since on flash copies only cost bytes, and the median file would go from four failures to two unasked.
**A hosts file now has both on.** The user's disks spin, and the wrong default cost them four fifths of their reads, where it costs flash a third of its saves of such files and 0.4% of its room. P1 promises two failures, and each of three regions bears that many.
A dev cluster keeps them off, and so does a cluster that exists.

Saves stay at 60%. Three copies of 2 MB allow 400 a second on these 16 disks, or 87%, so the aim needs them moving bytes 92% of the time. A batch's three seeks take a fifth of it, and the rest goes to disks that chance leaves idle.
Writing the next batch during those seeks would gain only in the capped model, and not on a disk with one arm, so we did not build it.

**A local scrub.** Since blocks carry a hash tree up to the span's digest, a disk can prove its own block, and the disks that took a span from its writer have checked its parity by fingerprints. So the audit over
the network found nothing that this does not, and is gone. Each byte is read once: for 16 TB in 14 days that is 12% of a disk's time.

**Each disk rations repair and scrub** (`storage/arm.rs`): an eighth of its time while users want it, which is about what the scrub needs. A rebuild's reads say that they can wait (`ReadBehindUsers`). Probes, confirmations, audits after a loss,
copying between regions and volumes that have no failure to spare do not wait. A read that has waited 20 s is told to come back, so waiting is not counted as a stalled fill.

## Left

- Files of format 5 keep their two seeks until they are rebuilt or moved.
- A lone write is three seeks. Headers among the bytes of a preallocated segment would make it one, but a boot would have to read more than tables.
- The model has no cache, so it cannot show what readers gain by agreeing on one copy. That rests on the earlier attempt's figures.
