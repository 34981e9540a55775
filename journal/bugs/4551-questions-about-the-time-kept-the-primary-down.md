# 4551: after a replica set was down, questions about the time keep the primary down

**Found by** [the fourth run](../where-the-time-goes.md#the-fourth-run), on 168 machines. Two whole sets of the primary lost power under 1,000,000 calls a second. Their nodes served again within 15 s, but the primary did not for about 150 s.
It came back by itself, once the load had ended. No answer was wrong. The run's audit needed the primary and did not end, so **that cut does not show that nothing was lost**.

**Showed.** Each voter took 10,000 to 15,000 `LogTime` calls a second, most of them for 3 to 4 s, and about 1,000 `CatchUp`. Sets that had kept their power lost leaders too.

**Cause.** Each caller in another region that must catch up has its node ask the primary for its time. A voter answers that by asking every set, and each set confirms all of its groups. If one set fails, the voter tries that set's
other two nodes, and then the caller's node tries the next of all 24 voters. Nothing bounds the questions under way, so once they take longer than their timeout they keep each other failing.
The callers were most likely the calls that give up the blocks of failed saves, which the review of b8b6e82a showed on one machine.

**Fix.** Those of [5001](5001-a-healed-cut-took-the-primary-down.md) and [5002](5002-one-readers-syncs-took-the-primary-down.md). An earlier one, e7611b49, came after the code of 0.3.0 was frozen, and was reverted. [On 236 machines](../where-the-time-goes.md#the-power-cut-and-the-cut-of-a-region) the same cut then cost 25 s from the nodes' start, and its audit passed.

**Test.** `callers_who_catch_up_while_a_set_is_down_ask_the_other_sets_little`. Before the fix, 300 callers made 3,351 calls at the voters, where 1,200 would do with every set up.
