# 612: a removed learner never dropped its replica

**Showed.** It was known from seed 7550 of the random faults, whose draws have changed since. By reading we found one way for it to happen, and a scenario shows that. We have not confirmed that the seed failed in the same way.

**Cause.** A replica leaves only on the word of a leader whose term is no less than its own. A candidate that lost can leave a later term with a learner. No leader talks to a replica that it has removed, so none heard of that term.

**Fix.** The replica tells the leader its term. The next leader is then believed.

**Test.** `a_removed_learner_drops_its_replica_though_its_term_is_later_than_the_leaders`.

**Cost.** One election, in that case.

**A second case.** Before this fix, seed 735041 left a removed *voter* with its replica, in a term that it had leapt to alone. The seed's draws have changed since, so
`so_does_a_removed_voter_that_has_leapt_alone` sets that state up. It fails without the fix, and passes with it.
