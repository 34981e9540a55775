# 1027: Python: through a cache, mode `x` replaced a file

**Showed.** With `simplecache` or `filecache`, `open(path, "xb")` and `close` succeeded, and the file that was there was gone.

**Cause.** Only the local copy was created exclusively. Its upload was an ordinary `put`.

**Fix.** That upload only creates, so the close raises `FileExistsError`.

**Test.** `test_mode_x_only_creates_through_a_cache_too`.

**Cost.** None.
