# 2407: a voter that had missed a replacement never voted

**Found by** the review of f470ff93.

**Showed.** One voter was down during a `replace`, and another died before it was back. Two intact voters of three ran, and elected nobody. `vouch` changed nothing.

**Cause.** A voter counts only once it has met most voters, so that one of them can tell it of an old disk. It counted the voters that it had last applied, which were gone.

**Fix.** It already asks a candidate that it refuses for a report. If that has later members, a majority of those will do.

**Option that lost.** Letting `vouch` stand for having met most. A voter that has met no majority of any membership is in none that could serve.

**Cost.** None.

**Tests.** `a_voter_that_has_missed_a_replacement_votes_with_the_newcomer`; `2407-voter-that-missed-a-replacement-never-votes.py`.
