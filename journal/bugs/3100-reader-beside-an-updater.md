# 3100: a reader beside an updater mixes two versions after a lock

**Found by** the author of the fix of [2923](2923-a-reader-left-behind-mixes-two-versions.md), which leaves it.

**How it showed.** A process has a file open with `O_RDWR`, and its child opens it to read. Another client rewrites the file, and then the parent, or another relative, locks it.
The child's `read` still gives its old version. But its `fstat` gives the new length, and its `sendfile` or mapping ends at that length, and gets the new bytes of any page that the holder has cached. Other pages give an error.

**Cause.** The child is on the draft's kernel inode, since a descendant is promised the pages of a mapping that its parent may yet make ([1913](1913-child-missed-its-parents-pages.md)). The holder is promised the newest version on that same inode. The kernel serves cached pages without asking the mount.

**Why no fix keeps all service.** At the child's open the mount cannot know which of the two will be needed, and an open file cannot change its inode later. One inode cannot show two lengths and two sets of pages. So any fix must take away something that the manual says works.

- **Built, and taken back:** a view for every reader whose file is not mapped yet (the commit "Try a view for every reader of a draft that is not mapped yet"). This bug's script then passed, and so did that of 1913.
  But a child that had mapped the file before its parent missed three of its parent's stores in a row, in silence, and caught up only after a pause. That is a wrong answer too, and it takes no second machine and no lock.
- Refusing only the holder's mappings and `sendfile` meanwhile. That keeps the new pages out of the cache, but the holder's `lseek` to the end and the child's `sendfile` still go by one length.

**Fix.** The grant is refused while such a reader is open, after 250 ms, and before any descriptor has moved (`Bystanders::let_move`). We had rejected that because a child's `cp` would fail its parent's SQLite transactions. It does so only if another machine has also written, and the error is `EAGAIN`, which SQLite retries. A call that would wait gets `EDEADLK`: the reader may be waiting for the locker.

The same inode moves in four more ways:

| Way | Now |
|---|---|
| The bystander's open has `O_RDWR`. Its `read` was refused, but its `sendfile` was not | It blocks the grant if it has read, or if any page is cached, since a read from the cache leaves no trace |
| The claim of an SQLite WAL index brought the database up to date with no regard for bystanders, so even `read` mixed versions | The same check. SQLite takes the error for a busy lock |
| A mapping's first touch | The only refusal is `SIGBUS`, so the draft stays on its version, and its save gives `ESTALE` |
| An append lands on a rewrite | It cannot be refused without losing a line. So the calls that would share the pages or the length give `ESTALE`: others' cached reads, `SEEK_END`, and the reader's `fstat` |

**Who does not block a grant.** A family whose members each keep the file open and take turns by locks would otherwise refuse each other for good. So an open that is used under locks of its own is exempt, as it is for a saved version. Between its locks it can see another version.

**Cost.** `flock -s FILE true` by a child fails if its parent has read the file through `O_RDWR` and another machine has rewritten it since.

**Not done.** The study expected the code for readers that are left behind to shrink. It cannot: an append still leaves them on the draft's inode.

**Tests.** `3100-reader-beside-an-updater-mixes-versions-after-a-lock.py` and `3100-copy-beside-a-wal-database-mixes-versions.py`. The random model allows the refusal only beside such a relative.
