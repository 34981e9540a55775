# 6025: `--cache-all` lists a directory that a stranger may not search

**Open.** No fix has been tried.

**Found by** a tester of the clients.

**Shows.** The stranger is refused at first, as on a default mount, and then gets the names (R9). A local disk would show them too.

**Cause, by reading.** Linux checks only the right to read at `opendir`, and then serves the kept listing without asking the mount (`mount/src/fs/directories.rs`).

**Fix left to try.** Let the kernel keep a listing only for a caller who may search the directory.

**Test.** `6025-cache-all-lists-a-directory-that-a-stranger-may-not-search.py` is expected to fail.
