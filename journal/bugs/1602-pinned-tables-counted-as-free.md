# 1602: tables that a reader had pinned counted as free room

**Showed.** By reading. Since [1500](1500-no-space-while-the-journal-turns-over.md), every table file beside the live ones counted as room that was coming back. But a frozen store, as for a peer's snapshot, keeps its tables for any time.
In a trial, 410 kB stayed beside 344 live bytes. A voter with a full disk could so have said that it had ample room.

**Fix.** Such files count only up to the one copy that is set aside for a compaction.

**Test.** The table in `reserve.rs`. Its "a compaction changes nothing" borrowed half of the free room, which was this bug. It now borrows a whole copy of the store.

**Two more suspicions.**
- We guessed that each rewrite under a reader pins another copy. Eight rounds of removing and compacting left only the reader's own, so the guard against that was dropped.
- A short voter's writes to its store can wait for a rewrite. By reading, that ends with the rewrite, which is of 512 MiB at most and waits for no writer. Without the wait the disk would fill. It stays, and no test forces it.
