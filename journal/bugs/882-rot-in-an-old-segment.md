# 882: one bad bit in an old segment cost a voter its whole log

**Showed.** A bit was flipped in entries that the store had long applied. The next start set the log aside, with its newest writes. By reading, two voters with such a bit would wait for an operator, and three would lose all since their last flush.

**Cause.** Any missing entry counted as damage to the log, whether or not anything needed it.

**Fix.** A group's log starts after its last missing entry, if the store has applied that. A follower that needs the entries gets a snapshot, as when the damage is met while running. If the store lacks any, the log is set aside as before.

**Why it is safe.** The newest segment alone says what the log is, so the header, the votes and the last entries are as they were. The node is as if it had cut its log behind a synced state, which it may always do.

**Test.** `damage_to_old_entries_costs_the_log_only_if_the_store_lacks_what_they_did`.

**Cost.** None.

**Rot in the middle of the store's newest journal** was looked at too, by reading, and left as it is. fjall cuts the journal there, which gives an older store, and never one with a hole ([damaged disks](../damaged-disks.md)). If the log reaches back that far, nothing is lost.
If not, the replica knows of its loss and does not vote (`a_store_that_is_behind_the_start_of_the_log_makes_a_node_unproven`). What follows the damage is not set aside, so it is gone if the same befalls every replica.
