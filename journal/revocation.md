# Revocation

A credential was good until it expired, and most never do. A lost laptop meant a new cluster. The options below were
weighed by argument; only the one that was chosen was built.

## Where the list lives

| Option | For | Against |
|---|---|---|
| Short lives, and renewal | no list | the authority's key must be on line, and a wrong clock or a cut-off region locks everybody out |
| X.509 revocation lists | standard, and signed | only the holder of the authority's key can revoke; rustls looks at them only in a handshake, so open connections stay |
| A set of serials in the cluster map | the registry keeps it, and it already reaches every node and client | every client is sent all of it, so it has a bound of 16,384 |

We took the map. The set only grows, and the registry refuses a map that drops a serial. So a process can simply add whatever it
hears, from anybody in the cluster and in any order, and a stolen admin credential cannot pardon another.

A credential is named by its serial number and not by a hash of its certificate: an ECDSA signature can be changed into another
valid one, and the hash with it.

## Closing connections

Looking the serial up for each call would put a shared lock on the hot path. Instead each connection polls a channel of its own
beside its socket, and a revocation drops the other end. Dialers do the same, so a node's revoked credential cannot serve either.
The byte that a server already sent after the handshake tells a dialer why it is refused.

## The first moments of a node

A node starts with the map that it was founded with, and most nodes hold no replica of the registry.

| Option | Against |
|---|---|
| Admit no client until the registry has been heard | a region that is cut off must serve after a restart, and `vouch` must reach a cluster that has no leader |
| Write the list down | a node that was away has an old one |
| Ask the others before listening | after a power cut there is nobody to ask |

The last two mend each other, so a node does both. What is left is a node that missed a revocation and then reaches nobody who
knows. The price is a start that waits up to two seconds if most of its region's metadata nodes are silent.

The simulator has no certificates, so all this is tested on real processes only.
