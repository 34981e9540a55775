# What a small publish costs the storage nodes

## The problem

In the main job the storage nodes took 890 µs for a publish, about a sixth of the servers' time. A study put 63% of that down to transport and wake-ups, and proposed rounds of 2 ms and open segment files, for perhaps 180 µs.
[The floor](small-files-in-batches.md) is about 500 µs, by calculation: 350 for nine copies of 20 KB with their TLS and hashes, and 150 for the writer's own calls.

## Where the time went

1,470 publishes and 590 reads a second in three regions of four storage nodes, on six cores with the metadata nodes, tmpfs, no LTO. Of 26,710 samples:

| | % |
|---|---|
| The kernel: sending, waking and sleeping; receiving; `epoll` | 14.2; 4.6; 2.9 |
| The kernel: writing blocks; opening files and `statfs`; syncs | 9.4; 1.8; 0.1 |
| Copies; AES-GCM; rustls | 8.3; 5.9; 5.1 |
| Our sessions and links; tokio, with timers and clocks; the allocator | 6.5; 8.8; 4.3 |
| BLAKE3 and CRCs | 5.0 |
| Blocks, storage and maintenance; B-trees; `format!` of blocks' names | 4.8; 2.8; 1.3 |
| Handshakes, so soon after the start; all else | 3.7; 10 |

An idle cluster's storage nodes took 0.13 cores, which is 6% of that load's. A publish made 2.4 calls of the writer's, and 1.05 for its copies, in batches of about 30 files.

## What was built

- [TLS records in place](tls-records.md), and no timer for a write that need not wait.
- A batch of copies stores and confirms its own node's share directly. That is a quarter of those bytes in a region of four nodes, and next to nothing in a large one.
- A batch's blocks that memory can answer get no task each.
- A block's name, which every check needs, is no longer made with `format!`. Eight pages are hashed side by side where there are not sixteen.

One run each, with 1,000 clients: the storage nodes went from 891 to 826 µs for each publish or read, while the metadata nodes, whose code differed only in TLS, went from 826 to 864. The changes were not timed apart.
In the profile rustls fell from 5.1% to 0.7, copies from 8.3 to 6.2, and `format!` from 1.3 to 0.5.

## Not built, and why

- **Rounds.** At 500,000 calls a second a node gets about 500 of writers' calls a second, so a round of 4 ms would gather two. That could halve what a wake-up and a disk's batch cost, which is 18% of the profile.
  So it is worth at most 9% of the storage nodes, or 1.5% of the servers, and adds to a publish's wait. [Naps were measured before](one-thread-when-enough.md), and gained nothing.
- **Segment files kept open.** Opening them is 1.6%, reads included. A segment that was removed or moved behind the node's back must not take writes, and asking by its path whether it is still there costs most of that again.
- **Cheaper idling.** Most of it is the heartbeats to nine replicas and the polls for changes, whose periods are what failures cost.
- **A block and its slot under one sync.** It is not safe as the format is. A power cut could keep the slot and tear the block, and the index would then confirm a block that is not there.
  A boot would have to read each segment's last batch, and could not tell a torn block, which must go, from one that has rotted, which may be the last copy. Syncs are 0.1% on tmpfs, and [on ext4 one was no faster than two](small-files-in-batches.md).

What stands in the way is that the profile is flat: apart from copies, ciphers and the kernel, no function has 1.5%. That is the cost of cold code, which a profile-guided build addresses and these changes cannot.
