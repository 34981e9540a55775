# 1077: some of Python's changes went by their region's past

**Showed.** In a region that is cut off or lags:

1. `cp_file` gave `ENOENT` for a source that the primary has, or copied an older version.
2. `get_mapper(create=True)` made nothing, and `check=True` missed a root that is there. A mapper's `pop` and `popitem` returned an older value or none, and `setdefault` replaced a saved one.
3. An append or update through a cache began from an older version, and so undid saved bytes. `pipe_file(mode="create")` of `filecache` and `blockcache` replaced a file.
4. Mode `x` gave `EACCES` in a directory that had since been opened.
5. An open to write in a cut took the region's word for its directory. Its close after the cut then gave `ENOENT`, where it should have made that.

And in any region, `copy` raised `AttributeError` for tuples of paths, which `fsspec.generic.rsync` gives it.

**Cause.** As in [933](933-pythons-write-was-answered-from-the-past.md): these decide by a read, and did not catch up first. Most are fsspec's own code.

**Fix.** All run within `_up_to_date`. A cache's `pipe_file` uses mode `x`, which the primary decides. A file that was opened in a cut makes its parents before its save.

**Test.** `test_lagging.py` has a table of the calls that change the tree: ours, and those of mappers, caches, transactions, `DirFileSystem` and the async wrapper.
Each must be refused in a cut, `cp_file` and `get_mapper(create=True)` with `EROFS`. Right after the cut it must give the answer, and leave the files, that it does in the primary.

The audit (`--rounds overtaken --faults cut --rtt 300`) found the bug with seed 550020 before the fix, and not with 550020 or 550021 after it.

**Cost.** Outside the primary, one wait as of `sync` for each of these calls. In a cut they give `EROFS`, even `get_mapper(create=True)` of a root that the region shows.

**Not changed.** `rsync` is a program that lists in one call and writes in another, so it needs a `sync` first. A mapper above a cache reads that cache's copies.
