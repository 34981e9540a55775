# With `--cache`, the kernel resolved a write's path by old names

**Found by** the review of f470ff93. A create got `ENOTDIR` in a directory that had been a file, and a write by `d/..` replaced a file in the old parent of `d`.

**Cause.** The kernel was lent names: a file's for the whole time, and a directory's for 8 ms. It walks those with no request, so the mount had to guess afterwards which ones a write had passed. Each guess had a call that it could not see.

**Fix.** The kernel keeps nothing, as without the cache. The mount keeps the answers, sees each step of each path, and gives a traced write fresh ones. The leases, the unseen steps, the rule for `..` and `READDIRPLUS` are deleted.
That also ends the 16 ms by which a name could outlast a grant (a part of 1946), and a grant no longer waits for leases to end.

**The design that lost** is in 7548adf3 and in [mount-cache.md](../mount-cache.md). Shorter leases on files' names would only have narrowed the window.

**Cost.** A cached `stat` makes one request to the mount for each name and one more, where it often made none. It still asks no node. I did not measure it, since the machine was at a load of 180; the rates in mount-cache.md no longer hold.
A caller that the mount may not trace can still be refused by a cached answer.

**Why that breaks no promise.** It takes `--cache`, which is off by default. Under it R7 promises that a write goes where its path leads in the primary or fails, and the reason for this failure was true within the cache's time (R6, E3).
Such a caller's write cannot be told from its reads, so the only other way is to give it no cache.

**Since then** `--cache` has been given [a weaker contract](../mount-kernel-cache.md), under which both answers are allowed. Its two scripts went with the old one.
