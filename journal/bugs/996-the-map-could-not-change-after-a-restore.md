# 996: after the registry was restored, the cluster map could never be changed again

**Showed.** `admin set` is run after the backup, and the primary is restored while the west runs. Every later `admin set` failed with "the map has changed meanwhile". `add`, `replace` and `revoke` make the same call.

**Cause.** The restored nodes learnt the later map from the others, and went by it. An admin builds on the newest map that any node has, and the registry took only the successor of its own.

**Fix.** The registry takes any later version, and its leader logs the map that the nodes go by if that is later than the registry's. Without lost writes no map is ahead of the registry's, so two changes that race still exclude each other.

**Test.** `the_registry_gets_back_the_map_that_the_nodes_go_by`.

**Cost.** None.

**Left.** A later map that only storage nodes and clients still have is not brought back, since their word does not count. They keep it until they restart or its version is passed. The runbook says to restart them.
We looked at this again, and left it. Taking a map from them would let a storage node change the map (X4), and `vouch` gives up the writes that the restored logs lack, a change of the map among them.
So the runbook also says to repeat the commands, since a lost `revoke` lets its credential in again.
