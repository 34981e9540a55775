# 2308: a slow link was taken for a cut

**Found by** the review of f470ff93.

**Showed.** At a round trip of 600 ms `sync --contents` never succeeded. At 2.2 s a region took no write.

**Cause.** Not the tide's lease, as the review had guessed, which stays within a region. A learner gave up each question to the voters after 400 ms, a node gave up a call after 500 ms of silence, and a connection hung up after 2 s.

**Fix.** A connection between nodes measures its round trip: by its dial at first, and then by its last ping. Each of those limits is now at least twice that. A dial may take 10 s.

**Options that lost.** Doubling the patience after each failed dial would also grow through a real cut, and slow the notice of the next. It was not built.

**Cost.** After a slow ping, a death is noticed later until the next one. `status` still gives a node 1.5 s to answer.

**Tests.** `2308-sync-contents-never-succeeds-over-a-slow-link.py`; `2308-region-over-two-seconds-away-never-connects.py`.
