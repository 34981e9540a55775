# One storage node for a quiet client

## The problem

With 40,000 clients at 200,000 calls a second, a publish cost the storage nodes 3.2 ms, where 300 clients cost 1.14. In the profile P-256 had 12%, X25519 5% and the rest of rustls 6%, and accepting sockets and faulting in their memory came on top: about a third in all.
That is with four storage nodes a region. With 500, a client that saves a file every few seconds meets three new nodes nearly every time, and a node keeps only 18,000 connections.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| TLS resumption | A ticket comes from an earlier contact with the same node, and these are first contacts |
| Tickets under a key that the region's storage nodes share | Any of them could then pose as any other, or as any client. It would save only the signatures, since rustls always does the key exchange |
| Datagrams, with a ticket | The ticket comes over TLS from the same node. A block of 256 KiB would also need its own congestion control |
| A faster library for the curves | They are half of a handshake's cost |
| Each client writes to a few fixed nodes | It does nothing for reads |
| **One storage node passes on a client's short calls** | chosen |

A client already kept to one storage node, to ask where volumes are. That node is now its *relay*: it gets a short span once, and sends it on over connections that all its clients share. There is no new cryptography.
Each disk's node checks the writer's key and the digest as before, and a reader checks each page against the digest. A relay could claim copies that it has not stored, but any storage node can already erase them.
A key that does not fit used to count as none, which a node does not need. Through a relay that would have let anybody write, so it is now refused whoever sends it.

A client goes direct if it is connected to all the disks' nodes, for more than four short calls a second, and after any trouble. So a busy client has no further hop once it is connected.
Spans over 256 KiB always go direct, and so does a read from a courier.

## Measured

**The aim of 0.8 ms a publish is not shown**, and by the profile this change alone cannot reach it. The machine had a load average over 130, and two runs of a larger crowd starved.

In the simulator a client that saves and reads 20 files on 12 nodes has one connection. On real processes, `scripts/bench-crowd --clients 600 --writes 20` ran with the old and the new build at the same time, once at each rate. The new one had the day's other changes too.

| | Before | After |
|---|---|---|
| 600 calls a second: clients' connections to storage nodes, near the end | about 1,590 | about 450 |
| cores of the storage nodes, idle work included | 0.40 | 0.36 |
| 1,500 a second, with publishes taking seconds: all sockets of storage nodes, 9 s in | 1,142 | 1,278 |
| cores of the storage nodes | 0.53 | 0.59 |

The second count was probably taken after the clients had gone, since idle nodes had about 1,140 files open in the other run. But a starved cluster may well lose the gain: a relay that is late is given up for another.

What is left in the profile is flat: waking threads 13%, tokio 10%, our own code 11%. Each of a span's three writes still goes to a blocking thread and back.

## A node that stands still

A save waited a second for a paused node, since a connection is pinged only every 200 ms. To leave after a fixed time would not do, because a spinning disk under load takes as long.
So a call that has waited 45 ms asks the node something that it answers from memory, and after 135 ms more the span goes to a volume without that node (`client/src/contents/stalls.rs`).
It does so only once, and only if there is such a volume. The node is then avoided but not ruled out, or a busy cluster could be left with no volume at all.
A close, a courier's look at its own region, and a reader whose courier is paused use the same question.

In the simulator, on eight nodes, a paused, killed or powered-off node adds at most 250 ms to the slowest of 16 saves, 16 reads and 6 closes. That was not timed on real processes, nor for a file that is not yet copied to the reader's region.
There a paused node abroad costs 240 ms for a short block, and still 2 s for a long one.
