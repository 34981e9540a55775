# 1170: Python: a file of a cache that was written by its local name was saved empty

**Showed.** In the review of [1100](1100-python-cache-writes-into-its-one-copy.md), which caused it. With `same_names=True`, `numpy.save(file.name, …)` saved an empty file, and `to_csv(file.name)` a `.gz` that was not compressed.
After the close, nothing was at `file.name`.

**Cause.** A draft's name had no extension, so NumPy added one and wrote beside it. The save then renamed the draft.

**Fix.** A draft's name ends as that of the cache's copy does. Once the file has been saved, its `name` is the copy's.

**Test.** `test_a_file_of_a_cache_can_be_used_by_its_local_name`.

**Cost.** None.
