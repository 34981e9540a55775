# 2419: `sync --contents` gave up on a large file that was being copied

**Found by** the review of f470ff93.

**Showed.** It exited with 75 while hundreds of MiB of the file arrived.

**Cause.** Only a whole file counted as progress.

**Fix.** Before either kind of `sync --contents` gives up, it asks the storage nodes when they last brought a span of a file that is older than the sync. The first attempt at a span counts while it lasts (`maintenance/src/arrivals.rs`). A sync that has seen such progress waits at least 15 s for more, since a copy rests for up to 10 s after a setback.

**Options that lost.** Counting only spans that have arrived was built first, and the script still failed: a dozen spans share a slow link, and none ends for seconds. The region's used bytes, or all copied bytes, would let other writers keep a hopeless sync waiting for ever.

**Cost.** One call to each storage node for each timeout. A sync that fails may take up to 1.5 s longer, or until an attempt that is under way has failed.

**Tests.** `2419-sync-contents-gives-up-on-a-large-file-that-is-being-copied.py`; `later_files_are_no_progress`.
