# One stop, and no code for old programs

## The problem

At ec2acdd3 a cluster could run at format level 0 for ever, with clients of 0.2.0. That was a second product: about 40 places tested the level, and many imitated a feature by weaker rules.
Bugs 3123, 3541 and 4009 existed only for its sake. A read lease outside the primary served only old nodes, and made writes wait up to 500 ms for a dead one.

We now let the cluster stop once. The question was how it gets from level 0 or 1 to level 2 without an operator, while a region may be away and any node may be killed.

## Options

| Option | Outcome |
|---|---|
| The registry's leader runs `finalize` | It needs an answer from every server, so a region that is away blocks it |
| The registry's leader logs the level, and nodes say "retry" to writes until they hear of it | Our first plan, and not built. It leaves a window in which every client and background task can see level 0, so each needs a guard. Every later restart has that window too, since a node begins with the map that it was founded with |
| Raise the level when a map is decoded | Old entries of the registry compare levels, so replaying them could have another effect |
| **A node raises each map that it takes in** | Chosen |

`finalize` exists to prove that every server knows a level. Here the TLS handshake proves it: whatever speaks wire 9 knows level 2. So there is nothing to wait for.
`ClusterMap::in_force` raises the map, clients and storage nodes get theirs from a metadata node, and `Since::in_base` cannot fail. Groups log the level with their next command, as they always did.

The registry's leader still logs a map of level 2, since a few changes are allowed only if they differ from the stored map in one field. That map also keeps the time of the upgrade, for [2850](bugs/2850-an-unsalted-inode-number-confirms-a-guess.md). It uses the next version and no term, so it cannot outrank a map that a restored registry has lost.

## What it costs

- There is no going back from a node's first start.
- A node outside the primary that is cut off from its set turns a read away after its poll's 500 ms. With the lease that was at once. We measured no speeds.
- No test can run a cluster at level 0. Two that needed such data now plant the behaviour of 0.2 (`OverlookShares`, `ForgetBranches`). The rules of level 0 stay in `namespace`, for old logs, and are tested there and by the sample clusters.

## A wrong step

Without the lease, `status` must poll the set to say whether a node serves reads. At first it polled before it waited for a mark, and so said no at once for a node that was about to have one.
The simulator's clusters then counted as founded before the other regions had any entry, and two tests failed: an empty region was cut off, and rightly said "retry". It now waits first.

## The sample of ec2acdd3

Its spool has 16 streams. We paused one replica set of the mount's region, so that the primary applied eight of their requests and no answer came back. A new mount must save each line once.
