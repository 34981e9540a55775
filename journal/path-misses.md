# A read by an unknown path is one request

## The problem

A client that makes 50 calls a second on a large tree never gets warm. Each miss cost a `Resolve` and then the real request, and every
`Resolve` went to the one replica set that holds the coordinator, so adding sets did not add room for them.

## Options

Only the last was built. The figures for the others are arithmetic.

1. **Every metadata node is a learner of the coordinator.** Its log is mostly moves of files, 5,000 a second at the target, which the
   leader would send to 71 nodes instead of 8, and each would apply. Each would also store every directory.
2. **The client sends the path to any node, which resolves it from a cache and passes the read on.** With eight sets seven reads in eight
   are passed on. That is one more round trip out of a bound of 10 ms, and every node has to know every directory. A node with 28,000
   reads a second has 3,500 for each other set, too few to share packets without waiting for company.
3. **The client can tell the shard from the path.** The low 16 bits of a new directory's id, its *lineage*, are a hash of its name and
   its parent's lineage, and they alone decide its shard. So the path goes straight to the right set, nothing is passed on, and a node
   needs to know only its own share of the directories, and their ancestors.

A directory keeps its id when it moves, so then the guess is wrong. The node replies with the ids, the client asks the right shard, and it
remembers the directory that had moved: the lineages below that follow from it as before. The price is that 48 bits of an id are left to keep
it from being guessed, and that a tree whose lowest directories were all renamed still takes two requests for a miss.

## Why the node's cache cannot be wrong

It holds *links*: a name in a parent led to this id, under these permissions, from one time to another. Links make a path only if there is a time
at which all of them held, and the shard then checks the path from that time on, exactly as it checks a client's. Nothing is ever invalidated.
A node that lacks a link asks the coordinator, which sends up to 128 siblings along, so a node warms up by families and not by directories.

We first had each node copy the recent moves from one of its shards, to date its links anew, since at 100 moves a second a shard forgot them
within 41 s. That was written and thrown away: [moves now visit only the shards below them](directory-moves.md), so a shard remembers far longer.

## A path that has just moved

One `stat_missing` in ten is by such a path, so it decides that operation's slowest 1%. Counting round trips in the primary, at the 1.5 ms that
we were told small machines have, showed up to seven: a stale read and its confirmation, the path sent anew, the coordinator, and a confirmed read of
the missing name. Now a replica that already knows a path to be stale says so without confirming, and the client then goes straight to the
coordinator, which makes four. That has been counted, not timed.

A node never hears that a path is stale if the shard at its end is elsewhere. It trusts such a path for a tenth of the time that it had stood.

## Measured

One region of eight sets over loopback, a million files, and 400 clients at 50 calls a second each, from their fifth second to their tenth.
Packets are those on the clients' connections, both ways, from `ss`. One run each; "before" is `83a53bd`.

| | before | after |
|---|---|---|
| requests an operation | 1.70 | 1.03 |
| packets a request | 2.70 | 2.94 |
| so packets an operation | 4.6 | 3.0 |

The third packet is the client's [bare acknowledgement](many-clients.md), since its next request on that connection comes too late to carry it. 40,000 clients that
were never warm at all also took 1.03 requests an operation. We have not timed what a miss costs the node, nor run on more than a million files.
