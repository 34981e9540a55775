# 2853: a dead node hid a revocation from its holder

**Found by.** A full run of the tests.

**Showed.** `a_revocation_closes_connections…` failed once: the revoked client was told "retry later: the node cannot be reached".

**Cause.** By reading: one of the three nodes was down, which kept resetting the count of refusals. So the call ran to its timeout, and reported whichever failure came last.

**Fix.** If the last node that was reached has refused the credential, that is the error.

**Options that lost.** Giving up at once would let one node with a wrong clock fail calls while the others restart. It was not built.

**Cost.** Such a call can still take its whole timeout.

**Test.** That test, which meets the case only by chance.
