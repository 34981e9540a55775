# 1105: Python: a call through a cache said "refused" after it had saved a file

**Showed.** In an outage, a cache's `pipe` of several files, `open_files`, and the transaction of `blockcache` gave `EROFS` for the second file, though the first had been saved. That breaks E2.

**Cause.** These loops are fsspec's, and did not count their changes as ours do (`in_steps`).

**Fix.** They do, and give `ETIMEDOUT` after the first.

**Test.** `test_nor_does_such_a_call_through_a_cache`.

**Cost.** None.
