# 4005: growing a saved file uploaded zeros, past its quota

**How it showed.** `touch f; truncate -s 50G f` in a quota of 20 MiB filled the region. So did `fallocate`, and LMDB with a large map. The error came only at the close.

**Cause.** A save that only grew a file was an extension, which cannot hold a hole. `ftruncate` and `fallocate` asked for no room. And the forecast took the extension of an empty file for a rewrite, whose holes are free.

**Fix.** Once a draft has grown by 4 MiB of holes it is saved as a rewrite, which shares the old spans and stores no hole. A growth asks for room and quota as a write does, and one of over 1 TiB gives `EFBIG`.
At first a refused growth left the file sound, which was wrong ([4400](4400-a-refused-growth-published-a-short-file.md)).

**Option that lost.** Only asking for room refuses a sparse file that would take none.

**What is left.** A log and a file that its writer may not read are still extended, so their zeros need room. So is a stream that the next mount takes up. Readers do not follow such a rewrite.

**Test.** `4005-growing-a-saved-file-fills-the-region-past-its-quota.py`.
