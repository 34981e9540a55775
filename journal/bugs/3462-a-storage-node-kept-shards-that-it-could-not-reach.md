# 3462: no file of some shards was copied while a storage node had lost one replica set

**Found by** a tester of the core, who saw `sync --contents` fail once. A developer reproduced it in the simulator.

**Showed.** A region has two replica sets, and one storage node loses its links to the second. For as long as that lasted, the files of that node's shards were not copied to the region, and `sync --contents` said "retry".

**Cause.** A shard's chores fall to one storage node among those that the registry hears. The registry is on the first set, so the node kept its shards, and could not read their chores.

**Fix.** If a call for chores fails, the storage node asks the registry's set, which passes the call on. Its reports then go the same way. A node that cannot reach that set either is silent, and loses its shards.

**A failed attempt** started the detour after 3 s, beside the direct call. That is just when the direct call gives up, so the detour never ran.

**Options that lost.** Neither was built. The node could give up its shards, but all others must learn of that, which takes a new message. A second node could take over chores that stand still, but a lost file's chore does that for ever.

**Cost.** Over the detour, each page of chores takes 3 s more. While a set is really down, each storage node makes one more call that fails. Only copies and erasures take the detour. That node's sweeps, and its search for a lost file, still wait for its links.

**Test.** `files_are_copied_while_a_storage_node_has_lost_one_replica_set`.
