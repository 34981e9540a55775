# Attacks

We listed every call with what its handler checks, and then made the calls that the client never would.
[docs/running/security.md](../docs/running/security.md) has the outcomes. Every hole was first found by reading, except that listings could stall a node.

## A file's own permissions

Shards checked directories, and only the client checked whether a file may be read. The tests went through the client.

| Option | Against |
|---|---|
| A token for each open, signed by a shard and checked by storage nodes | a key to share out, a clock to trust, and work in every open and every read of a block |
| A second secret beside the id, in every entry and every block's name | eight bytes a file, and new formats for both |
| Keep the id the secret, and show those who may not read a hash of it | 64 bits; and a `chmod` does not take back what was learnt |

We took the hash. It costs only where a user's credential meets a file that is closed to it. The credential decides and not the request's user,
since a mount that speaks for all must see one id for one file. Inode numbers come from the veiled id for everybody, or `ls -i` would give it away.

A save now shows the file's key. The first node checks it and takes it out, so the log grows by one byte a save.

## Two kinds of node

Every node's credential could do everything, and most machines are storage nodes. The map knows each node's kind, but not that of one which has just
joined or has left, so the kind and the region went into the certificate. We did not do the same for learners. They pass on any user's writes and
an operator's maps, so keeping them out of Raft would take nothing from them. That needs requests which the client signs.

## A share for each user

The bounds were for each connection and for all clients, and nothing between. Now each uid has half of the calls, of the bytes and of the room for arriving
frames, and seven eighths of the connections: by then idle ones are being closed, so a farm that runs as one user loses little. A `host` has no share, since it is root anyway.

One run each, on a busy machine, against a dev cluster with one metadata node. Another client made 2,000 files a second meanwhile, except in the last row.

| One read-only user | Before | With shares | With turns too |
|---|---|---|---|
| 100 connections, each with 300 listings of 1,000 long names, never read: the node's memory | 4,108 MiB | 803 MiB | 696 MiB |
| the other client's longest wait | 22.8 s | 23.2 s | 0.2 s |
| 18,600 busy connections to a storage node: another user's `put` | refused | 0.21 s | |

**The wrong guess** was that memory was the harm. With that bounded the node was as silent as before, and with the same at each of three nodes
a write failed for want of a leader, and revoking took 14 s. All the listings were ready to run at once, and Raft's messages queued behind them.
Now a user's costly calls take turns, 32 steps at a time, and revoking under that attack took 0.5 s. A turn is held for one step and not for
the call, or a shard without a leader would stop all of that user's listings.

A first try at dripping frames did no harm to a `put` of 1 MB, which slipped in between the waiters' retries. A block of the greatest size waited for the whole minute of its test.

## What it costs

Only a user's credential meets these checks. The main job in one region, at a twentieth of its size, in alternate runs of 2 s:

| Thousands of operations a second | `user` | `host` |
|---|---|---|
| each costly step first lets other tasks run; the credential expires | 435, 369, 375 | 481, 397, 409 |
| it runs at once, and a task frees its turn later; the credential expires | 371, 389, 409 | 430, 421, 413 |
| the same; it does not expire | 437, 415, 428, 412 | 439, 391, 445, 408 |

We kept the second form: the first added 0.8 ms to the median listing. A `host` that expires did 442, 426, 416 and 406 among the last runs, so the timer
does not explain the second row, and we do not know that noise does.

## Left open

Reaping blocks that are dated in the future would also fence honest files whenever a keeper's clock is behind a leap of the cluster's. We kept the
promise about clocks, and later found [a way to do both](counted-time.md#the-clock). Binding request ids to their user would cost a hash for each write, and only replace one secret of 64 bits with another.
