# 1100: Python: a cache served, and uploaded, bytes that nobody had saved

**Showed.** With `simplecache` or `filecache`:

1. After the transaction of the file system below it had failed, the cache served the file that was dropped.
2. Two writers of one path saved a mixture of their bytes. A reader that was open lost its bytes to a writer, and a new reader got half a file, also while the cache was still fetching it.
3. An append began from the cache's copy, and undid what others had saved since. Mode `x` said "exists" of a file that had been removed.
4. In a transaction of `filecache`, an append undid the write before it. A file with `autocommit=False` was saved by its close, and a parent's file by its forked child's.

**Cause.** fsspec has one local file for each path. Downloads and writers fill it in place, and whatever is there counts as the file. The fixes of 924, 964 and 1026 removed it after each kind of failure that they knew.

**Fix.** Each writer and each download fills a draft of its own. A rename makes that the cache's copy, once it has been saved or is whole. An append starts from its transaction's last draft, or else from the saved file.
`put` no longer looks for failed blocks: the draft's close does.

**Test.** In `test_caches.py`: `test_a_cache_follows_the_transaction_below_it`, and those from `test_writers_and_readers_of_one_path_do_not_share_a_file` to `test_a_get_through_a_cache_still_writes_through_a_local_link`.

**Cost.** An append or update downloads the file even if it is cached. A process that is killed leaves its `draft-*` files in the cache's directory, until `clear_cache`.

**Later.** [1170](1170-python-draft-has-no-extension.md) to [1172](1172-python-failed-download-leaves-a-wrong-copy.md) came of its review.

**Not changed.** Such an append is a read and a later replace, so it undoes what another saves between its open and its close.
