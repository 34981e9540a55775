# 874: a leader whose store hung on a read kept its shards

**Showed.** By reading, and then in a test of the consensus crate. The leader went on beating and committing, but applied nothing, so it answered no write.

**Cause.** Large batches of entries, and all of them if the store is slow, are applied on other threads. Only writes to the disks were timed, and not those batches.
Nor could a leader hand over before it had applied an entry of its own term, or while a change of members was waiting to be applied.

**Fix.** A node hands over once a batch has run for 3 s, and `status` calls its disk hung after 10 s. A leader whose disk has stalled hands over whatever it has applied.

**Why it is safe.** A hand-over only asks a follower that has the whole log to stand. That follower must win an ordinary election, by its own view of the members, and could have stood at any moment.
The two conditions are there for changes of members, and still hold for those.

**Test.** `so_does_one_whose_store_hangs_on_a_read_even_if_it_was_elected_so`. With this fix and the two before it, 1,165 fresh seeds of the older kinds pass, each kind from its 720,000th. It was not tried on real processes.

**Cost.** Leadership went round where all batches were slow, until [875](875-leadership-went-round-when-all-disks-were-slow.md).
