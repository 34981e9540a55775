# 504: moves hung after `vouch` for the coordinator's set

**Showed.** `504-moves-hang-after-vouch-for-the-first-set.py`: the other set's shards refused every prepare.

**Cause.** A reign was an index in the coordinator's log, which fell with the backup.

**Fix.** A reign is also no less than the leader's term, which [leaps](111-lost-terms-used-again.md) whenever entries may have been lost. So it is later than all lost reigns, and no transaction id is used twice.

**Test.** The script, and `a_coordinator_that_has_lost_its_log_begins_a_later_reign_than_the_shards_have_seen`.

**Cost.** `TakeOver` carries the term. If the lost stretch had a leap of its own, and the wall clocks now show an earlier time than they did then, it takes a [witness](880-witnesses-of-a-replica-set.md) of that leap to pass it.
With none in reach the reign still falls. That ends with a reboot of the set, and a `vouch` if it then waits, once there is one or the clocks are right.
