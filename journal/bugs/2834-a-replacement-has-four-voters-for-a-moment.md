# 2834: a replacement has four voters for a moment

**Found by.** The author of the fix of [2408](2408-a-new-voter-that-rebooted-stopped-the-set.md), which leaves it.

**Showed.** If a running voter and its replacement fail together during the change, the set waits for one of them.

**Cause.** There are four voters for a moment. A fix needs joint consensus.

**Open.** No fix has been built for it.

**Test.** `crates/consensus/src/tests/voter_changes.rs`.
