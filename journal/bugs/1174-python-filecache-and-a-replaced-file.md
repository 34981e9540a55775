# 1174: Python: `filecache` failed, or kept an outdated copy, if a file was replaced during its download

**Showed.** In the review of [1172](1172-python-failed-download-leaves-a-wrong-copy.md). With `check_files=True`:

1. `open` raised `TypeError`.
2. `open_files` recorded the old bytes as the new version, and they were served from then on.
3. So they were if a slow download of the old version ended after another thread's or process's of the new.

With any options, threads that shared the cache could get `TypeError` or `RuntimeError` from its records.

**Cause.** (1) fsspec checks its download again, and does not expect a no. (2) It asks for the version after the download.
(3) Nothing tied the copy to its record. Threads also changed the dictionary of records while another saved it.

**Fix.** An open that downloads reads its own download. With `check_files`, a copy that is not of its record's version is fetched again ([1176](1176-python-filecache-goes-by-the-clock.md) says how that is told).
That is checked on the open file, so with `check_files`, `cat` and `open_files` go through `open`. The dictionary is replaced, and not changed.

**Test.** The tests of `test_caches.py` from `test_a_file_may_be_replaced_during_its_download` to `test_threads_may_record_their_downloads_at_once`.

**Cost.** With `check_files`, `cat` behaves as without a cache: a pattern gives a dictionary even if one file matches, and a single missing path raises whatever `on_error` says.
