# Listing a directory that has lost many names

## The problem

An empty directory took 580 ms to list after a million removals. The first guess was that a listing passes over the history. It does not: live entries have had a table of their own from the start.
It passes over the store's *tombstones*, which stay until a compaction takes them to the last level, at about 0.45 µs each.

A small directory never paid that twice, since the cache holds all its rows and flushes keep them up to date. But a directory that had once been over 192 kB was marked as too wide, for good, and went to the store each time.

## The options

None but the last was built.

| | Why not |
|---|---|
| Move the live entries to a new key range once the tombstones outnumber them | It alone helps a cold cache. But the move must step over the old tombstones inside apply, 250 ms for half a million, on all replicas at once. It bounds a listing by the directory's size, and not by the page's. And `check` and the pass after a loss read rows in key order, so they could miss one that moves |
| Single deletes, which cancel their insert when they meet it | They are wrong for a key that was written twice, as an amended entry is |
| Compact where tombstones are dense | fjall lets nobody choose the tables |
| Remember the store's empty key ranges | The store does not say how many tombstones a scan met, so it needs timing and a thread. Each insert into such a range splits it, and nothing says which half is worth keeping |
| **Cache the front of each directory** | |

## The front

The cache holds a directory's rows from its first up to some key, in segments of 192 kB (`crates/kv/src/front.rs`). A scan that gets to the end reads one more segment from the store, from that key on. A flush changes the segments, and never moves the end back over a tombstone
unless inserts have made the front a segment larger than any scan asked for. A whole directory is a front with no end, so the mark "too wide" is gone.

A replica thus steps over each tombstone once. `crates/kv/tests/tombstones.rs` counts that, for names that go in order and for scattered ones. A directory whose count of entries is zero is not scanned at all.

**What is left.** The first listing after a restart or an eviction pays for the tombstones that no compaction has dropped, on a thread of its own. So does every page beyond 8 MB, or some 70,000 entries.

One run on shared cores, by `tidewater ls` with its start included, after 299,990 of 300,000 files were removed: the first listing took 47 ms and the median 14.0, against 15.0 for a directory that was never used.
The run of the old code beside it was too noisy to use: 52 ms against 47.

## Encoded pages

A listing of 38 entries cost 31 µs more than a lookup, to decode rows and encode them again. The first page is now kept encoded as a *note* on the front. The store drops the note when any row of the directory changes, so the state machine needs no rule for that.
It serves any read at or after its newest entry, if no name has come or gone since the read's time. A page with a file that not everybody may read is decoded and veiled for each user, as before.

A note in the shard, dropped by each effect, would have needed a line in every place that writes an entry.
