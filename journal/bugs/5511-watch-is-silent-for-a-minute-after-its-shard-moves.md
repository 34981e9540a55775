# 5511: `watch` is silent for a minute after its shard moves

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a.

**Shows.** Half of 12 watchers printed a new file only after 57 s, with every node well.

**Cause, by reading.** `Feeds::end_calls` is called when a replica is loaded, and not when one is dropped. The client's poll does not wake for a new map either.

**Fix left to try.** End a shard's calls when its `Machine` is dropped.

**Test.** `5511-watch-is-silent-for-a-minute-after-its-shard-moves.py` is expected to fail.
