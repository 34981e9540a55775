# 118: a returning set pruned early after a change of leader

**Showed.** A file that had been removed seconds before could not be restored.

**Cause.** The set's time leapt, and only the process that saw the leap discounted it.

**Fix.** History ages by [its shard's uptime](../counted-time.md#history-ages-by-its-shards-uptime), which leaders count and log.

**Test.** `118-returning-set-prunes-early-after-a-change-of-leader.py`, `clocks::and_also_if_the_set_then_gets_a_leader_that_did_not_see_the_leap`, `clocks::the_outage_of_one_set_does_not_count_toward_the_retention_of_its_files`.

**Cost.** A log entry a minute for each shard with history, and up to one every 2 s with a retention under an hour. History is kept up to a minute longer, and a minute more for each change of leader.
