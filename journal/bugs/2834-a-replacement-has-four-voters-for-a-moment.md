# 2834: a replacement has four voters for a moment

**Found by.** The author of the fix of [2408](2408-a-new-voter-that-rebooted-stopped-the-set.md), which leaves it.

**Showed.** If a running voter and its replacement fail together during the change, the set waits for one of them.

**Cause.** There are four voters for a moment. A fix needs joint consensus.

**Given up.** A change of one voter at a time has only two orders. The other was built in 3490ba8c, "Try removing a running voter before its replacement votes". It passes this bug's test. But there are then two voters for a moment, and a single kill or pause of either stops the set, which `the_replacement_of_any_running_voter_outlasts_any_fault` showed. One fault is likelier than two. Swapping both in one step can lose writes, since the old and the new set have majorities with no voter in common.

Joint consensus would mend it, and has not been built. It changes what a majority is for elections, reads, seals and the proof of an old disk, and each of those guards against a loss. This bug loses nothing, and needs two faults within a fraction of a second.

**Test.** `crates/consensus/src/tests/voter_changes.rs`.

**Now a limit.** It gives no wrong answer, and the argument above holds. So it is in [limits.md](../../docs/limits.md), and its test demands what that page says ([why](../refusing.md)).
