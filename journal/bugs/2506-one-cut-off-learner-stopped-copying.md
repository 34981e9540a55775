# 2506: one cut-off learner stopped the copying to its region

**Found by** a tester of the core.

**Showed.** One of three metadata nodes of the west lost its link to the primary. After 30 s, 6 to 12 of 24 small files had not been copied.

**Cause.** A client keeps to a node that answers. The calls of maintenance are answered from any state, so a storage node heard "no chores" for as long as the cut lasted.

**Fix.** A node's greeting says how many of its replicas have no leader, are far behind, or wait for a hung disk. A storage node greets one replica set each second. If its node lags it greets the others, and all its reads then prefer the one that lags least (`client/src/laggards.rs`).

**Options that lost.** Having the replica say "behind". Each of a dozen handlers would need that, and each must go on answering when all replicas are cut off. Asking all replicas for chores would triple the long polls. Neither was built.

**Cost.** One more greeting a second from each storage node, and one to each node of a set while any of them lags. Metadata nodes of 0.2.0 never say that they lag.

**Tests.** `keeper/laggards.rs`; `2506-one-cut-off-learner-stops-copying.py`.
