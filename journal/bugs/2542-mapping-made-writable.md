# A rename missed a mapping that `mprotect` had made writable

**Found by** a tester of the clients.

**How it showed.** The rename returned 0, and published the old bytes.

**Cause.** The mapping could not write at its only fault.

**Fix and cost.** Those of [1905](1905-mapping-without-a-fault.md): a rename goes by the open and the page cache.

**What is left.** Such a mapping has no claim, so a stranger can map the file too, and the later save gives `ESTALE`. A claim for every shared mapping of an `O_RDWR` open would shut out SQLite's readers.

**Test.** `2542-rename-misses-a-mapping-that-mprotect-made-writable.py`.
