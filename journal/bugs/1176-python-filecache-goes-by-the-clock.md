# 1176: Python: `filecache` took a copy's age for its version

**Showed.** In the review of [1174](1174-python-filecache-and-a-replaced-file.md). With `check_files=True`, the wrong version was served from then on:

1. If a slow download of the old version ended after one of the new, and the client's clock was set back between their starts.
2. If a file was moved aside and replaced just as its download began, and was later put back.

**Cause.** A copy passed for the version of its record if its download had begun after the record's time. That says only that it is no older, and only while the clock runs forward.

**Fix.** The nanoseconds of a copy's mtime are a hash of its version, and must match the record. No times are compared.
A copy gets that mark only if the file had the same version before and after the download.

**Test.** `test_nor_if_the_clock_is_set_back_between_them`, `test_nor_a_later_one_for_a_version_that_is_put_back`.

**Cost.** Only with `check_files`: one more lookup for each download, and a copy that was fetched without that option is fetched again once.
If `cache_storage` is on a file system that does not keep nanoseconds, each open downloads.
