# 6062: an update in place after a snapshot is charged the whole file

**Open.** It came with the fix of [4141](4141-a-host-has-history-give-way.md), which is kept, since that bug erased files and this one refuses a write.

**Found by** a tester of that fix.

**Shows.** A database of 96 MiB in a quota of 150 MiB gets `EDQUOT` for a write of six bytes, once a snapshot has it. In 0.3.0 the snapshot's copy was charged in full too, but only after the retention period.

**Cause.** A version that a snapshot keeps counts in full from its end, though its successor shares nearly all of its bytes.

**Options, by reasoning.** None was built.

| Option | Against |
|---|---|
| The kept version counts only for what the update stored anew | A patch of one byte and then a removal leave the snapshot's file uncounted, which is the way round the limit that the fix had to close |
| Every later version that shares the held record is marked too | A database's every commit would count again, and no write may purge those |
| The update is let through, and the version counts in full | The quota is then exceeded, so the database cannot make its journal |

**Fix left to try.** Charge the hold, at its home, for the spans that no listed file shares any more. The home counts shares only by whole records today.

**Test.** `tests/regressions/quota/6062-*.py` is expected to fail.
