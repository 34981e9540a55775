# 994: `status` said OK while metadata nodes could not reach each other

**Showed.** A voter was cut from the other two, or a learner from the primary, and both still answered the operator. The set had no node to spare. Or the primary's replica sets were cut from each other, and transactions hung.

**Cause.** As in [509](509-status-over-a-hung-disk.md), the verdict asked only whether each node answers and each group has a leader.

**Fix.** `status` says DEGRADED of a node that hears no leader while most of its set do, or that its leader has suspended. `wait-healthy` waits for that node too. And `status` says FAILING of an intent that is 10 s old.
A change of leader shows both for a moment, so it looks again for up to 3 s before it says so.

**Test.** `994-status-ok-while-a-node-is-out-of-touch.py`.

**Cost.** `status` takes 3 s longer in these states.

**Left.** A voter that hears its leader, and is not heard, shows only once it has been suspended, after 40 s. Sets that are cut from each other show only once a transaction has locked a name on the coordinator's side.

**Since then.** Suspension [was deleted](../durable-mark.md), so what this page says of it no longer holds.
