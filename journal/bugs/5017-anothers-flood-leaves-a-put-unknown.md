# 5017: another user's flood left a put unknown

**Open.**

**Found by** the review of b8b6e82a.

**Shows.** Once, in the audit with seed 970111 and two replica sets, on a busy machine: a `put` of 200 kB under a quota ended as unknown after 38 s, during the fault `hammer` (Q2).

**Cause.** Not traced. The check of a quota has other shards catch up, and a guess is that those questions wait behind the flood.

**Tried.** A request that is out of time now skips the checks of its paths and blocks, which could fail with those words and keep a repeat from learning its outcome. A flood that other nodes pass on now takes its user's turn at the leader. Nothing shows that either was the cause.

**Fix left to try.** Reproduce it first. A write whose check of quotas has failed was never proposed, and could end as "retry".

**Test.** `5017-anothers-flood-leaves-a-put-unknown.py` is expected to fail. It has not shown the bug.
