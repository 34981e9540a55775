# 1065: a slow reader that removed or renamed what it listed got `ESTALE`

**Showed.** In the review of [1031](1031-slow-listing-is-not-one-instant.md). A loop over more than 1,000 entries failed after the retention period if it had removed, renamed or created a file among those that it had been given.
That is what a slow `rm -r` or a queue's consumer does, and what [220](220-held-listing.md) had made work. Appends and rewrites did no harm.

**Cause.** The fix of 1031 needs the pages that were read to be the same in a new snapshot.

**Fix.** Once a listing has been open for 10 s, or an eighth of the retention period if that is less, the mount reads its remaining pages and keeps them (`mount/pages_ahead.rs`). So it stays with its first snapshot, whatever changes.

**Tests.** `1065-slow-reader-that-removes-what-it-lists-fails.py`. `1031-slow-listing-goes-on-if-what-it-read-is-unchanged.py` now pauses the mount while the snapshot is pruned, so that it still reaches the comparison of 1031.

**Cost.** Up to 500 pages of 1,000 entries for the whole mount, an estimated 100 to 200 MB, and reads of pages that may never be asked for.
The cost of 1031 remains for what does not fit, for a mount that is paused or cut off before it has read ahead, and for a `seekdir` back to an earlier page.
