# 3145: one set's outage ages its stored replies and unsaved uploads

**Found by** the author of the fix of [2314](2314-one-sets-outage-ended-its-locks.md).

**Showed.** One of two replica sets was down for twenty minutes. A write that it had applied was then sent again, and ended as unknown where it should have got its outcome (P9). By reading, an outage of a day likewise gives up the uploaded blocks of a file that is not yet saved, whose save then fails. Both errors are true, and a mount still finds such a save in the file ([2704](2704-saves-in-doubt-after-a-long-cut.md)).

**Cause.** Both age by cluster time, which the other set keeps going.

**Decision.** It is a [limit](../../docs/limits.md). A stored reply lasts ten minutes, so a client that is itself cut off for that long gets the same "unknown". That is true and loud, and a mount finds such a save in its file.

A shard gives any reply that it still has, however old, so only the pruning would have to wait. None of these was built:

| Option | Against |
|---|---|
| A shard discounts gaps in its log, as for leases | An idle shard has such gaps too, so every shard with a stored reply would have to log ticks |
| A new leader prunes no reply for ten minutes | Each election doubles the replies that are kept, and a group whose leader keeps changing never drops any |

Neither helps the uploads, nor the client that was cut off.

**Test.** `a_write_whose_set_was_down_for_long_ends_as_unknown_and_is_found_in_its_file`.
