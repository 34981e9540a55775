# An unlock and a rename missed a mapping whose pages a worker had fetched

**Found by** the review of f470ff93.

**How it showed.** A worker filled its parent's `numpy.memmap` by name, and ended. The parent's later changes were saved by neither its unlock nor its rename, and another mount could map the file.

**Cause.** An open counted as mapped, and got its claim, only at a page fault through that open. The worker's faults had filled the page cache, so the parent made none.

**Fix.** A draft may have changed pages if any page was cached and any open can read and write. Unlocks and renames go by that.
A fault through one open also claims the file for the others whose openers have it mapped, and so does the end of a claim. If none is seen to, the pages are dropped, so that the next touch faults.

**The option that lost.** Only dropping the pages is less code. But a stranger could claim the file before the parent's next touch, which would get `SIGBUS`.

**Cost.** An unlock also drops the cached pages of a file that its process has open with `O_RDWR` and maps only to read. A fault in an unclaimed draft reads its other openers' maps.

**Test.** `1905-unlock-and-rename-miss-a-mapping-whose-pages-a-worker-fetched.py`.
