# 5303: `export` filled a directory that its former owner still had

**Found by** the review of b8b6e82a.

**Showed.** A private directory went from Alice to Bob. During the next export, and for good if that was interrupted, Alice read Bob's new files.

**Cause.** The directory was closed by mode 700, which leaves it open to its owner. The owner was set last.

**Fix.** It is given to the exporting user before anything is written, and it and all directories below it get new inodes, since `chown` ends no working directory. See [the design](../export-into-an-earlier-copy.md).

**Cost.** One rename for each entry below a directory that shuts somebody out.

**Test.** `tests/regressions/export/5303-*.py`, and 5302's random test for what is held open.
