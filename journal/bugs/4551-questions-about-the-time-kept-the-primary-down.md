# 4551: after a replica set was down, questions about the time keep the primary down

**Found by** [the fourth run](../where-the-time-goes.md#the-fourth-run), on 168 machines. Two whole sets of the primary lost power under 1,000,000 calls a second. Their nodes served again within 15 s, but the primary did not for about 150 s.
It came back by itself, once the load had ended. No answer was wrong. The run's audit needed the primary and did not end, so **that cut does not show that nothing was lost**.

**Showed.** Each voter took 10,000 to 15,000 `LogTime` calls a second, most of them for 3 to 4 s, and about 1,000 `CatchUp`. Sets that had kept their power lost leaders too.

**Cause.** Each caller in another region that must catch up has its node ask the primary for its time. A voter answers that by asking every set, and each set confirms all of its groups. If one set fails, the voter tries that set's
other two nodes, and then the caller's node tries the next of all 24 voters. Nothing bounds the questions under way, so once they take longer than their timeout they keep each other failing.
The callers were probably `Upkeep` calls that gave up the blocks of failed saves. We did not trace them.

**The fix, which is not in the release.** In e7611b49 a node's callers share those questions, and only eight are under way at once. It shifts every seed of the simulator, and was written after the code was frozen, so it was reverted. Only the test below has been run with it.

**Test.** `callers_who_catch_up_while_a_set_is_down_ask_the_other_sets_little` is expected to fail. 300 callers make 3,351 calls at the voters, where 1,200 would do with every set up. With the fix they make 36. It does not show the collapse.
