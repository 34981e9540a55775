# 3302: a cut of over 10 s cost a running walk its instant

**Found by** a tester of the core.

**Showed.** A `get -r` in west had outlasted the retention period, and its tree had been removed. After a cut of 20 s it failed: "the tree of its instant is gone".

**Cause.** A node tells the primary twice a second which instant its clients are reading at. The primary forgot that after 10 s, also if the node's region was away.

**Fix.** The last report from a region that is away stands until that region has returned and had time to report again, as in [3304](3304-a-cut-of-one-retention-lost-an-open-file.md). A quota's purged files that the region has never heard of do not wait for it.

**Cost.** What the walk needs is kept through a cut, even if the walk ends meanwhile.

**Test.** `3302-short-cut-costs-a-walk-its-instant.py`.
