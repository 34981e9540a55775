# A log that was moved out of a quota was still refused by it

**Found by** a tester of the clients.

**How it showed.** Writes gave `EDQUOT` for good, or purged history in the old quota.

**Cause.** A write asked for room in the directory of the last save, and a refused write leads to no save.

**Fix.** A stream [looks for its file](2530-moved-stream-lost-its-old-directory.md) before it refuses a write, and asks again there. The purge is the same mistake as in any write that purges before its save, and is mended with those.

**Cost.** One more request for each refused write of a stream.

**Test.** `2532-log-moved-out-of-a-quota-is-refused-by-it-and-purges-there.py`.
