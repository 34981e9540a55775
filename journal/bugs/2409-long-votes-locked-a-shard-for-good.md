# 2409: `chmod -R` of linked files locked a shard for good

**Found by** the review of f470ff93.

**Showed.** With 80 files of 120 names and a 4 kB attribute each, `chmod -R` timed out, and nothing could be listed, made or moved on that shard until the coordinator had a new leader.

**Cause.** Batches and waves were bounded by their prepares. A prepare of a few bytes can get a vote of 500 kB, so the reply passed the limit of a message after the intents were logged. The same batch was then sent for ever.

**Fix.** A shard gives no more votes once a batch has 1 MiB of them, and the reply to a wave leaves out the batches after 8 MiB. The driver already sends again a prepare that got no vote, and a batch that got no reply.

**Option that lost.** Taking no more *prepares* at the limit. That changes what a log entry does, so it would have to wait for `finalize`. Votes are only the entry's output, which replicas need not agree on.

**Cost.** Each vote is measured. Transactions with long votes take several round trips, and hold their locks meanwhile.

**Tests.** `the_votes_of_a_batch_are_bounded_however_short_its_prepares_are`; `2409-chmod-r-of-linked-files-locks-a-shard-for-good.py`. No test reaches the limit of a wave.
