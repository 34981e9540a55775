# 872: a voter that reset every connection went on leading

**Showed.** In the seeds from 8,000,000,000, every connection of one node breaks as soon as it is used, for 22 s. In 20 of the 37 that we ran, a write was not served within 10 s.

**Cause.** What is sent just before a reset can still arrive, but its answer cannot. Raft's messages are notices, which need no answer. Enough of them got through for the node to keep its shards, though it could answer no call.

**Fix.** A link whose last three connections have broken without a sign of life sends pings in place of notices, until one is answered. Such a node is then cut off like any other, and the rest elect new leaders.

**Why it is safe.** Any notice could be lost before.

**Test.** `and_while_one_node_resets_its_connections`. 200 fresh seeds of that kind pass. It was not tried on real processes.

**Cost.** After such resets, notices resume one round trip later.
