# 3100: a reader beside an updater mixes two versions after a lock

**Found by** the author of the fix of [2923](2923-a-reader-left-behind-mixes-two-versions.md), which leaves it.

**How it shows.** A process has a file open with `O_RDWR`, and its child opens it to read. Another client rewrites the file, and then the parent, or another relative, locks it.
The child's `read` still gives its old version. But its `fstat` gives the new length, and its `sendfile` or mapping ends at that length, and gets the new bytes of any page that the holder has cached. Other pages give an error.

**Cause.** The child is on the draft's kernel inode, since a descendant is promised the pages of a mapping that its parent may yet make ([1913](1913-child-missed-its-parents-pages.md)). The holder is promised the newest version on that same inode. The kernel serves cached pages without asking the mount.

**Given up.** At the child's open the mount cannot know which of the two will be needed, and an open file cannot change its inode later. One inode cannot show two lengths and two sets of pages. So any fix must take away something that the manual says works.

- **Built, and taken back:** a view for every reader whose file is not mapped yet (the commit "Try a view for every reader of a draft that is not mapped yet"). This bug's script then passed, and so did that of 1913.
  But a child that had mapped the file before its parent missed three of its parent's stores in a row, in silence, and caught up only after a pause. That is a wrong answer too, and it takes no second machine and no lock.
- Refusing the grant while such a reader is open, as for a saved version. A `cp` by a child would then make its parent's SQLite transactions fail.
- Refusing only the holder's mappings and `sendfile` meanwhile. That keeps the new pages out of the cache, but the holder's `lseek` to the end and the child's `sendfile` still go by one length.

**Test.** `3100-reader-beside-an-updater-mixes-versions-after-a-lock.py`, which is expected to fail.
