# 6026: a mount's own `chmod` through a new link is not seen under `--cache`

**Open.** No fix has been tried.

**Found by** a tester of the clients.

**Shows.** `stat` of the old name still says 644 after this mount's `chmod 600` (R6). A stranger's open is refused all the same.

**Cause.** A guess: the old name's inode was kept while the file had one name, and a change outdates only what this mount knows to be linked (`mount/src/fs/caching.rs`).

**Fix left to try.** When a change meets a linked file, outdate every kept inode with its number.

**Test.** `6026-own-chmod-through-a-new-link-is-not-seen-under-cache.py` is expected to fail.
