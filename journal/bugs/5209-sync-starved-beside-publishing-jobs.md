# 5209: `sync --contents` never returned while jobs published directories

**Found by** the review of b8b6e82a.

**Showed.** Beside 50 renames a second out of scratch, a far region's `sync --contents` said "retry" after 31 s, with nothing left to copy.

**Cause.** Work goes from shard to shard, so the client wants two looks between which none has moved. It counted all work, also that of later changes.

**Fix.** Each replica remembers when it last passed on work for the changes up to any time, to half a second, and only that counts. The list is in memory, and a replica that has just started takes all its past work for old.

**Not chosen.** One look at a single instant. The rows of work have no history.

**Cost.** Up to 32 pairs of numbers for each shard in a node's status.

**Test.** The regression script 5209, and a test of `RecentSpreads`.
