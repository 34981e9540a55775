# Files that were written in order still had to fit the spool

**Found by** the review of f470ff93.

**How it showed.** With a small spool, `write` gave `ENOSPC` in three cases: a header after a long append, a `TemporaryFile`, and dozens of open files of 10 MiB.

**Cause.** The first write into a file's saved part copied all its unsaved bytes to a new spool. A removal stopped a file's upload for good. And a writer that lacked memory sent only its own bytes, while idle drafts held the rest.

**Fix.** If room is short, the append is stored first, and what the cluster has is not copied. A removed file goes on with its upload, or begins one when the spool is full, and that is renewed before the cluster would erase it. A writer that finds room nowhere has the other drafts store what they hold.

**Options that lost.** Shifting the spool's offsets would spare the copy, but would change the notes' format. Draining idle drafts on the mount's timer would stall each writer for seconds. Neither was built.

**Cost.** The blocks of a removed file take room until they are swept, and no quota counts them. That is within W1's stated bounds: quotas have never counted blocks that were uploaded and not saved, and the same user could always take that room with a file that is never closed. Drained files get shorter spans.

**Test.** `1936-header-after-a-long-append-overflows-the-spool.py`, `1936-temporary-file-written-in-order-must-fit-the-spool.py` and `1936-files-written-in-order-must-fit-the-spool-if-many-are-open.py`.
