# 514: a power cut during a promotion left no leader

**Showed.** Among four voters and a learner that was being promoted, the learner's log was the best. It became everyone's floor, and could not stand.

**Fix.** A voter that is behind its floor, and has no leader, copies the end of that log (`consensus/replica/borrowing.rs`). The floor stays, since that log may hold the last copy of a committed entry.

**Why it is safe.** A voter takes only entries that follow on from its own log, after its commit index, and that make its log better in the order of elections. Such a log has every committed entry that its own had, by the argument that lets it win a vote.
The voter's term is no less than theirs, and it acknowledges nothing. A suspended voter borrows nothing.

**Test.** `a_power_cut_while_a_fifth_voter_is_promoted_needs_no_operator`.

**Cost.** Two more messages.
