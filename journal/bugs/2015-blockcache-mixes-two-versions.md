# 2015: `blockcache` mixes two versions

**Found by** the review of f470ff93.

**How it showed.** One read gave 65,536 old bytes and then new ones.

**Cause.** `blockcache` replaces the cache of our open file by a sparse local file that is named by the path alone. It also fetches missing blocks by path.

**Fix.** Our reader goes on using the cache that it made itself. So `blockcache` works, and keeps nothing.

**Options that lost.** Refusing it would break programs. Letting only the first version use the sparse file is unsafe by our reading: fsspec calls the file complete once its blocks cover the length of whichever version was opened last.

**Cost.** `blockcache` saves no reads. `cache_dir` does, and goes by version.

**Test.** `2015-blockcache-mixes-two-versions.py`, and `test_blockcache_does_not_mix_versions`.
