# 1820: a lost append left no last readable version once the retention had passed

**Found by.** The review of f470ff93.

**Showed.** `admin lost-files` showed no time for a log whose last append was in a lost region.

**Cause.** It looked only in the name's history. The bytes were kept, and so was the time of each append, but nothing told the operator which time to restore.

**Fix.** `lost-files` finds the first lost extent, and searches the tail's times for when the file ended just before it. `restore --at` with that time brings the version back.

**Options that lost.** Holding the version before each append would let `get --at` read it too. [Held versions](../held-versions.md#a-lost-append) says why not.

**Cost.** About 100 calls for each such file. Beyond the retention period, `get --at` still refuses that time.

**Test.** `1820-lost-append-has-no-last-readable-version-after-the-retention.py`.
