# 1046: Python: `open_files` through a cache saved half files, and ignored modes and transactions

**Showed.** With `with fsspec.open_files("simplecache::tidewater://…", mode)`, or `filecache`: (1) Each file was first saved without its buffered bytes, and then again.
(2) Mode `a` replaced the file, and `r+` saved nothing. (3) Mode `x` replaced it too, and since the fix of 1027 always raised. (4) A transaction that failed had saved its files.
(5) `simplecache`'s `pipe_file(mode="create")` replaced a file as well.

**Cause.** fsspec's `open_many` and `commit_many` go around `_open`, and upload the copies before they close them. Its `pipe_file` drops the mode.

**Fix.** Above our file system all three are replaced. A file is uploaded only by its own close, or by its transaction.

**Test.** In `test_writing.py`, the three from `test_files_that_a_cache_opens_together_keep_to_their_mode` on.

**Cost.** None: each file is uploaded once, not twice.
