# 1681: SQLite trusted the WAL index of a holder that had gone

**Showed.** In the audit, on the day that mappings were built: a confirmed commit was lost in 2 of 29 databases, with no fault. One process closed, the next committed from afar and was killed, and a third, which had been waiting, did not see that commit.

**Cause.** SQLite rebuilds its index unless it finds a shared lock on it. A mount gave back its claim first and its shared lease a round trip later, so the third process found one. It then trusted the saved index, which was the first process's,
since a killed process saves nothing. I had thought of this order and took the claim to rule it out. I had missed that shared bytes stay leased under an exclusive lease.

**Fix.** Only an exclusive lock begins a claim on the index, and another mount's lock there is always shown as exclusive. The shared lease goes back before the claim.
LMDB draws the same conclusion from a failed try for its lock, so a descriptor whose last try has failed cannot begin a claim.

**Test.** `nobody_is_let_believe_that_it_shares_pages_with_a_holder_that_has_gone`.

With 24 copies of the audit's script at once, at round trips of 60 to 150 ms, 21 of 107 databases lost a commit before, and none of 119 after. The machine's load was two to three times as high for the second figure.
