# Empty disks, and the mark in shared memory

Three findings of audits, each reproduced by a test before it was mended.

## A cluster that has lost every disk looks new

A cluster bootstrapped itself once [every node had said that it holds nothing](old-disks.md). One region with one set and no blocks has no other node to ask. With
its disks emptied it served an empty tree, and a missing mount point on one machine is enough for that.

| Option | Against it |
|---|---|
| Storage nodes remember that they have seen the cluster | There may be none, or theirs may be the same missing disk. |
| A marker beside the configuration | That is read-only under systemd, and a rebuilt machine gets a fresh copy. |
| Bootstrap only within some hours of `init` | It rests on wall clocks, and the accident can happen in the first hour. |
| **A command, given once** | One more step for each new cluster. We had rejected it for that. |

The same configuration with empty disks is the same input to the nodes, whether the cluster is new or emptied, so no rule of theirs can tell. CockroachDB's `init` and TigerBeetle's `format`
are the same answer. `admin bootstrap` is held only in memory, and the other nodes are still asked, so it does nothing to a cluster that any of them has seen in use. `dev up` gives it when it
makes a cluster. The simulator gives it at every start, which keeps the witnesses under test.

## The wrong disk must not spoil the right one

Every process raised the high-water mark with its first write. So a start on an empty disk replaced the mark of the right one, which then looked rolled back, and a majority of those waited for an operator.

The mark is there to show what others may have relied on. A node that has no proven replica has not voted and has not been counted, so it now leaves the mark as it found it, until its first proof. It stores the mark that it found in
its log's header. The next process can then tell "the last one never raised this" from "this disk is old". That also replaced a rule of thumb for a process that died after its first write.

## Anybody can write to /dev/shm

We were told that a mark planted by a local user, dated a year ahead, stopped a region's reads. The file was opened with `O_CREAT`, whoever owned it. Now it must be a plain file of the node's own user,
with one name, that nobody else may write. Anything else is removed. If it cannot be, the node runs without a mark, which is safe and makes each restart count as a reboot. Refusing to start would let any user stop a node.
It refuses only if the file is root's, since a later process that runs as root would believe that stale mark. No other file of ours has a fixed name in a shared directory: the mount's spool files have random names or none, and it reads none back.

`status` had said OK because it measured lag, and a mark in the future has none. Each node outside the primary now says whether it could answer a read, and a region fails if some set has no such node.
