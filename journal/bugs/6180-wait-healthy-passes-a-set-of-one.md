# 6180: `wait-healthy` passes a replica set of one

**Found by** the review of b8b6e82a, as a part of [5314](5314-wait-healthy-passed-a-set-of-two.md).

**Shows.** The command returns 0, and stopping that set's node stops its shards, or its region's reads.

**Why it is open.** The refusal is one comparison. But the documented rolling restart and upgrade call the command after each node, as do this repository's own tests of small clusters, and they would all stop at the first.
Their users gain nothing by that: the one node must be restarted anyway, and `status` always says that such a set cannot spare it. A set of two looks redundant and is not, so there the refusal tells something.

**Test.** `tests/regressions/commands/6180-*.py` is expected to fail.
