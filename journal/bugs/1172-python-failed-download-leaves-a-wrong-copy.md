# 1172: Python: after a failed download, a cache served an outdated or a partial copy

**Showed.** In the review of [1100](1100-python-cache-writes-into-its-one-copy.md). After an outage in the middle of a download:

1. `filecache` with `check_files=True` went on serving the version that it had just found to be outdated.
2. A cache with `compression` went on serving the part that it had got, as the whole file.

**Cause.** (1) fsspec records the new version before it downloads it. (2) It decompresses straight into its copy, and so went around the drafts of 1100.

**Fix.** The record is made after the download, and a cache decompresses into a draft.
To remove the outdated copy first would not do: a thread could remove the copy that another has just fetched and is about to open.

**Test.** `test_a_download_that_fails_leaves_no_outdated_copy_in_force`, `test_nor_half_a_file_in_a_cache_that_decompresses`.

**Cost.** `filecache` writes its metadata twice for each call that downloads.

**Later.** This fix did not reach an older fsspec, such as 2025.7. Both caches now open a file by our own code, which does.
For threads that share a cache, see [1173](1173-python-blockcache-gives-wrong-bytes.md) and [1174](1174-python-filecache-and-a-replaced-file.md).
