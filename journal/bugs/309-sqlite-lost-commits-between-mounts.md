# 309: SQLite lost commits between mounts, and a connection missed its own program's

**Showed.** A child's shared lock moved a shared draft under its parent's open transaction, whose upgrade then overwrote another mount's commit. A second
connection of one process read an old draft.

**Cause.** Whether an upgrade was safe was judged by the draft, which kin share. A grant refreshed only the descriptor that it came through.

**Fix.** Shared locks are held in the primary (338), so nobody commits under an open transaction. Where a shared lock may have kept nobody out (a cut, a lost
lease, `--locks local`), the lock itself is marked once another mount is seen to have changed the file. Its upgrade is then refused, and no grant moves its draft.
A grant refreshes all of its process's descriptors of the file: `fs/handover.rs`.

**Test.** Both scripts, and `sqlite_stays_whole_under_processes_and_threads_on_three_mounts`.

**Cost.** See 338. Each open reads its caller's process id from `/proc`.
