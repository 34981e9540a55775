# fjall or RocksDB

**We keep fjall.** It reads faster when memory is short, which is all that the store is asked for once
[the caches above it](caching-state.md) have answered the rest, and it builds in a fifteenth of the CPU time. RocksDB writes better.

Commit `12f9d12` has RocksDB behind the same trait (the feature `rocksdb` of `tidewater-kv`), and `scripts/compare-stores`.
Both had 32 MiB memtables, a 64 MiB cache, and partitioned filters and indexes. Neither was tuned further.

## The store alone

A quiet virtual machine, 16 cores, ext4 on a virtual disk; three runs each, taking turns. The keys and values imitate a node's: 12 million
entries, with their directories and pages of outcomes. Then 32 threads read them uniformly (85% gets, 10% missing names, 5% listings)
and check each answer, beside 10,000 saves a second. Capped, a cgroup allows 280 MB and the run starts cold.

| | fjall 3.1 | RocksDB, crate 0.25 |
|---|---|---|
| Loading, s | 43.5, 35.3, 33.7 | **20.6, 13.2, 10.5** |
| its slowest 1% of synced batches, ms | 139, 154, 124 | **62, 35, 21** |
| its longest, ms | 395, 283, 295 | **107, 59, 35** |
| written, GB | 6.4, 6.5, 6.2 | **3.4, 3.3, 3.3** |
| on disk afterwards, MiB | 1,014, 982, 1,172 | **622, 627, 627** |
| Uncapped: thousands of gets in 3 s | **1,264, 2,256, 1,805** | 648, 495, 1,010 |
| Capped: thousands of gets in 8 s | **488, 777, 711** | 388, 352, 459 |
| slowest 1% of gets, ms | **1.6, 1.0, 0.9** | 2.3, 2.7, 1.6 |
| slowest 1% of listings, ms | **8.2, 3.2, 3.5** | 12.9, 14.2, 10.2 |
| longest get, ms | 81, 23, 22 | **19, 13, 18** |
| Fresh build of that program on 32 cores, once | **24 s, 3 CPU-minutes** | 111 s, 45 CPU-minutes, and libclang |

RocksDB compressed every level and fjall only its third and later, which flatters RocksDB's size and fjall's uncapped reads.
fjall now compresses all but its first, and keeps no filters for its last. The comparison was not repeated with that.
We had been told of stalls of 3 s in fjall under bulk load, and saw none above 0.4 s.

## The main job

With 100,000 files on 9 cores of a busy machine, taking turns, and RocksDB 7.8.3: fjall gave 206,000, 185,000 and 174,000 a second, and
RocksDB 202,000, 166,000 and 195,000. That is no difference. The main job beyond memory was run only on fjall.

## Power cuts

No power was cut. A writer ran on ext4 on a loop device, syncing every third batch, and the file system was shut down under it without
flushing its journal or any data. After a remount every batch had to be whole, in order, and there if it had been synced.
**Both passed 25 of 25.** That loses what was not synced, but does not tear sectors, or reorder writes in a disk's own cache.

That was the third form of the test. The first noted the last sync some batches too early, and both passed it. The second noted it after
the shutdown, and RocksDB "lost a synced batch" in 3 of 25; fjall's series ended at once with an I/O error on opening, which we put down to
a failed remount. The third notes it just before. Recording both showed one more such loss in 50, of a sync that had
been acknowledged only after the shutdown began, which a machine without power could not have done.

**That error, made again.** The second form was not kept, so this is a likeness and no proof. A file system that has been shut down gives `EIO` for everything. Opening the store
gave just that error when we left the remount out, and also when `mount` *succeeded* while a descriptor still held the old file system. After a true remount, the same two stores
opened whole. So did 60 more, each cut once and remounted. A file's contents cannot cause `EIO`, and the node was right to set nothing aside.

## Power cuts that tear

Reading fjall for the cause of that error found worse, which shutting a file system down does not show. `crates/consensus/tests/power_cuts` replaces `fsync` in its own
program. Before each one it copies the directory as POSIX allows a cut to leave it: each unsynced name, and each unsynced sector, old or new. It needs no privileges. It found:

* **A torn last write cost the whole store.** If a lost sector lies within one value and the batch's end has survived, fjall reports a wrong checksum and does not open.
  We took that for damage, and set the store aside. One cut can do that to most of a set, whose logs are cut behind their stores. Now the journal is cut before that batch (`store/src/disk/journal.rs`).
* **fjall does not sync the name of a new keyspace**, so a store could come back empty after its first synced writes. We sync it, and the data directory's own name.
* **A kill, and then a cut, lost synced writes.** fjall builds on whatever the killed process left, without syncing it. We now sync its directories before it opens.

We believe that ext4 hides the last two, by committing all earlier names with any new file's sync.

## A sync that fails, and then a cut

The test also fails one sync, or all from some point on. If that was the sync of the file `current`, just renamed, a second worker of fjall's went on and overwrote
the manifest that `current` names. A cut then left the two at odds, and the store was set aside. For a while the test ran with one worker, which hid this. With fjall's
usual four workers it failed in 5 runs of 16. A full disk can fail a sync on every voter at once, so this had to be mended.

| Option | Against it |
|---|---|
| One worker in production | Flushes would wait behind compactions. We did not measure that. |
| RocksDB | The figures above, for a flaw that can be mended at start. |
| Our own fork of fjall, which stops all workers at the first error | The cleanest cure, but a fork to keep up. |
| **At start, go back to the manifest before** (`store/src/disk/manifest.rs`) | It relies on fjall's order of deletions, and the older manifest's checksum is not kept. |

A manifest is overwritten only if it never took effect, so fjall has deleted nothing that the one before needs. With that, the test passed 60 runs of 60, with all workers and as it was first written.
It costs nothing while the node runs.

A manifest that rots later looks the same. Going back then finds a table or a numbered write missing, and the store is set aside as before, or it finds all the writes again in the journal.
If the newest journal is still empty it can find an older state, as after damage to the journal's end; the node then catches up like any with an old store.
Two manifests that rot at once could go unnoticed, unless the damage to the older one stops it from being parsed.

The test writes too little for fjall to begin a second journal.
