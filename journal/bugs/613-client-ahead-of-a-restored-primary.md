# 613: a client cannot write after the primary is restored (open)

**Showed.** In the simulator, a client that had seen a time two minutes after the backup could not write after the `vouch`.

**Not fixed.** A write must come after all that its client has seen, and a client's word never moves the cluster's clock. The client would have to forget its time and its caches when it hears of a leap that lost entries. That was not tried.
Nor was the other half, a client whose known nodes have all been replaced.

**Test.** `a_client_that_has_seen_a_later_time_writes_after_the_primary_is_restored`, which is expected to fail.
