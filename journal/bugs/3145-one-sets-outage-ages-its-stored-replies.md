# 3145: one set's outage ages its stored replies and unsaved uploads

**Found by** the author of the fix of [2314](2314-one-sets-outage-ended-its-locks.md).

**Showed.** One of two replica sets was down for twenty minutes. A write that it had applied was then sent again, and ended as unknown where it should have got its outcome (P9). By reading, an outage of a day likewise gives up the uploaded blocks of a file that is not yet saved, whose save then fails. Both errors are true, and a mount still finds such a save in the file ([2704](2704-saves-in-doubt-after-a-long-cut.md)).

**Cause.** Both age by cluster time, which the other set keeps going.

**Open.** No fix has been built. A request's age is judged by its client, the coordinator and the shard, so all three would have to discount the same outage.

**Test.** `the_outcome_of_a_write_does_not_expire_while_its_set_is_down` is expected to fail.
