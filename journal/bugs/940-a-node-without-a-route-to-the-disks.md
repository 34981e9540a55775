# 940: one metadata node without a route to the storage nodes stopped saves

**Showed.** In the simulator, with one metadata node cut from the storage nodes of its region, the clients that kept to it saved no file with blocks. Nor did any `user` credential in the primary, on the shards that it led.

**Cause.** A replica of the registry offers only volumes whose disks it hears, and a client keeps to a node that answers. And since [416](416-one-user-turned-status-to-failing.md), the node that takes a user's save must find its blocks.

**Fix.** A client that is offered no volume asks the other replicas. A node that does not find a user's blocks has the other nodes of its set look, and the save goes on if one finds them.

**Test.** `hosts_and_users_save_while_one_metadata_node_has_no_route_to_the_storage_nodes`.

**Cost.** Protocol: `FindBlocks`. While no volume is open, a writer asks each replica in every round. A layout without blocks is looked for by each node of the set.
