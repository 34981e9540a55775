# 5506: `fs.watch` never renews the cursor of a quiet directory

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a.

**Shows.** A consumer that was away for half a second is told that its cursor is older than the retention period (Z1). By default that takes a directory which is quiet for a day.

**Cause, by reading.** `python/src/watcher.rs` maps only a batch's changes, and so drops the empty batch that renews the cursor.

**Fix left to try.** Yield the renewal. Or take a too old cursor whose digest equals that of the oldest listing that is kept.

**Test.** `5506-fs-watch-never-renews-the-cursor-of-a-quiet-directory.py` is expected to fail.
