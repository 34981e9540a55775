# 3182: no test that could fail counted the bytes that reads fetch

**Found by.** The review of f470ff93: since e5eb671c the test of read-ahead counted hits of the cache.

**Cause.** A script that counts the storage nodes' bytes was added, but one of its five patterns shows 1940, which is open. So the script was expected to fail, and bound nothing.

**Fix.** That pattern has a script of its own, now `1940-runs-of-pages-fetch-nearly-twice-their-bytes.py`, which seemed to show it in one of two runs ([4262](4262-a-test-of-read-ahead-counted-the-scrub.md)). The other four must pass. The product is unchanged.

**Test.** `3182-reads-fetch-more-than-twice-what-they-need.py`.
