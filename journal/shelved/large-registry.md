# A registry of 78,000 disks

**Verdict.** To be ported with changes. As it is, a drain could read heartbeats that are not yet in the census.

What follows describes commit `c15dc10`, not today's code.

`cargo run --release -p tidewater-namespace --example large_registry` drives the real registry with three regions of 1,084 imaginary machines of 24 disks, which come to 200,694 volumes.
It has no network: it times what a metadata node does, and sizes what it sends. That node serves a quarter of the shards too.

## What we found

Single runs on quiet virtual machines, with the system's allocator. The code as we found it had not made its volumes after 12 minutes, so *before* already has the index and the persistent
tables that are described below. *After* also has racks, which add work. Times are medians.

| | Before | After | Holds up the node |
|---|---|---|---|
| A heartbeat, of 6,500 a second | 7 µs | 4 µs | no longer |
| A tick of the census, four a second | 41 ms | 40 ms | no longer |
| A plan with nothing to do | 270 ms | 370 ms | no longer |
| A plan after 54 machines have died; the longest | 0.8 s; 1.8 | 1.0 s; 5.1 | no longer |
| `Health` of a region; with all its disks silent | 12 ms; 2.4 s | 20 ms; 0.45 s | no longer |
| Taking a copy, eight times a second; while a repair is under way | 3.8 ms; 15 | 0.6 ms; 12 | one thread |
| The longest log entry after a machine has died | **1.0 s** | **46 ms** | yes |
| A log entry that opens 500 volumes | 155 ms | 89 ms | yes |
| Loading the registry at a start | 17 s | **19 s** | yes |

**Enrolling cost the square of the disks.** For each new disk the planner looked through all accepted ones for its node's. There is an index now.

**Every pass over the disks stopped the node.** A plan read the census and the registry under their locks, four times a second. Heartbeats waited for the one on the threads that answer
calls, and the driver of all groups waited for the other to flush or apply. We read that from the code and the times above, and did not run such a node.

| Option | Against it |
|---|---|
| Make each pass incremental | Every rule of the planner would need an index of its own, and one slow rule would bring the stall back |
| A replica set for the registry alone | Three more machines in each region, and small clusters gain nothing |
| A second catalog that follows the log | Twice the memory and the work of applying |
| **Persistent tables, so that a copy is cheap** | Lookups and changes are slower, and it takes the `imbl` crate |

So ticks, plans and `Health` run on other threads, from a copy (`metadata/src/census.rs`). The census is up to one tick older than it was. The exception is a disk's generation,
which guards against rollbacks, and is read from the inbox too. `Health` is worked out once a tick at most, because every `statfs` of every mount asks for it.

**A dead machine was one log entry of a second.** It takes 2,000 appointments, and each took all 42 disks of its volume out of the indexes and put them back. Now only the disks whose
roles change are touched, and a log entry has 128 appointments.

## Readers

A client cached 256 pages of 256 volumes, of 784. A file's volume is random, so two reads in three would first have fetched a page from the registry's replica set, and a client
that reads few files would always have. A page of coded volumes is 43 KB. A third of 1 TB/s in spans of 10 MB would have been about 1 GB/s of pages from one set in each region.

| Option | Against it |
|---|---|
| Cache the whole table | 35 MB and more for each of 40,000 clients, to be fetched and kept fresh |
| One volume from the registry | 170 bytes, but every read still needs one set |
| The disks in the file's layout | Repair would have to rewrite files |
| Every metadata node mirrors the table | Up to a quarter more calls for the nodes that are short already |
| **One volume from a storage node** | One more round trip for most spans, and perhaps one more connection |

Every storage node had a mirror already, and there are more of them the more is read. A client keeps to one. It asks the registry too after 50 ms, and at once if the mirror lacks the volume
or a read has failed. A mirror that is stale or lies costs only time, since blocks are checksummed.

## What is left

- **A replica takes 19 s to load the registry**, and its node serves nothing until then. We expected cheaper indexing to cure that, and it did not. It has not been profiled.
- Making all the volumes of a new cluster takes five minutes, and the leader spends over half a core on plans that have nothing in them.
- A writer still asks the registry for open volumes every 30 s: about 450 calls and 12 MB a second in each region, at about 2 ms each. While most of a region's disks are silent such a call takes ten
  times as long, and writers ask every second.
- Each storage node mirrors all volumes with all their sites: by their sizes, about 100 MB to fetch at its start and 300 MB of memory. A whole region that starts at once fetches 110 GB from one set.
- `status` connects to every storage node, which has not been tried with 3,252 of them. Every client holds the map, of 180 KB.
