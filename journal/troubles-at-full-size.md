# Faults and floods with 40,000 clients

Until now faults had been run with 3,000 clients, and floods not at all. `scripts/bench-trouble` runs each of the goals below, and prints a line for each.

**The size.** A quiet virtual machine of 32 EPYC cores, three regions, a release build of ab74d0e2, a fifth of the tree, tmpfs. **Each figure is of one run**, where the goals ask for three: a pass takes over 15 minutes.
The cores waited for their host for 2 s in all during the faults and the flood, and for 14 s during the other users' floods and the cold start. No answer was wrong in any run.

## One node in trouble

147,000 calls a second, which is 70% of the peak, with 3 s of trouble, or 6 for a starved node. The goal: no call fails, no read waits over 100 ms, and no write over 250 ms beyond its round trip to the primary.
**No call failed.** Each cell is the longest wait in ms, during the fault and after it.

| | Lookups | Reads of bytes | Writes, less the round trip | | Any call, with ec2acdd3 |
|---|---|---|---|---|---|
| Voter killed | 55; 24 | 29; 19 | **318; 281** | missed | 428; 1,357 |
| Voter paused | 46; 26 | 29; 15 | **332**; 163 | missed | 540; 1,530 |
| Voter slow | 68; 15 | 42; 14 | **447**; 64 | missed | 2,806; 4,982 |
| Voter [starved](outliers.md) | **255**; 20 | 58; 20 | **541**; 75 | missed | |
| Learner killed | 33; 11 | 21; 13 | 176; 64 | **met** | |
| Learner paused | 28; 75 | 27; 15 | **347**; 65 | missed | |
| Learner slow | 51; 19 | 31; 12 | **418**; 63 | missed | |
| Learner starved | 70; 43 | 58; 18 | 147; 66 | **met** | |
| Storage node killed | **152; 143** | 44; 47 | 207; 238 | missed | |
| Storage node paused | **120**; 55 | **260; 181** | **349; 255** | missed | |
| Storage node slow | 9; 16 | 91; 17 | 146; 103 | **met** | |

The last column includes up to 100 ms of round trip. No fault made more than one second rough, by the share of calls that waited 16 ms.

What limits them, by reading unless a figure says otherwise:

- **Writes at a voter.** A write from afar takes 65 ms beyond its round trip when all is well, and a paused leader is replaced after 160. [The least](writes-through-a-failover.md#the-limit) is 220 ms beyond the round trip. A slow voter must first halt three times, and a starved one be late for a second.
- **Writes at a learner.** The client finds out after 60 ms and two probes, sends the write again over a connection, and pays a second round trip.
- **Bytes.** A quiet client waits 50 ms for a paused mirror, and then 120 for a relay, which may be the same node. A save waits 180. Replies that name suspects would end that, and are not built.
- **We cannot explain the lookups beside a killed or paused storage node.** Too few calls were slow to make a second rough.

## Floods

The servers have four cores. We took 90,000 a second for their capacity, **without measuring it**. They served 110,000 at best.

| | Goal | Measured | |
|---|---|---|---|
| 270,000 a second for 10 s, over 45,000 | the goodput of the peak, and no call fails | 40,000 a second during the flood. 1,269,229 calls failed: 44,933 writes unknown, 1,879 refused. It had not recovered after 42 s | missed |
| Another user adds 270,000 a second to 18,000 | the first keeps every bound | Its median `stat` took 92 and 137 ms in two regions, and 20 s in the third. Its moves took 17 to 27 s, and 1,771 calls failed | missed |
| Another user reads 1.4 GB a second, which fills the cores | the same | No call failed. `stat` took 3.5 ms outside the primary and 66 in it, reads of bytes 1.3 to 2 s, and writes 3.5 to 5 s, all at the median | missed |
| All clients connect in one second, at 147,000 a second on 16 cores | the bounds from the third second | No call failed, and 160,000 a second or more were served from the third. But the longest wait was still growing in the eighth, at 7 s | missed |

The flood's goodput in thousands, each second from its start: 19, **0, 5, 10**, 24, 44, 72, 56, 70, 99. It stayed near 100 for another 12 s, and then sank to 30, which is the base load of two regions. A call took 4.4 requests, and cost the load 434 µs.
So there are two collapses, of the whole cluster at the onset and of one region for good. With 10,000 clients on two cores, and 132,000 a second, there was neither: 49,000 were served, at 1.17 requests a call.

Nor did the primary alone collapse with the same 10,000 clients for each core, on one core: it served 32,000 a second at 1.04 requests a call, and no call failed.

**The cause is not established.** The nearest that we came was three regions on one core, with 9,000 clients and 63,000 calls a second, on a busy machine. Nodes then took over 2 s to give their metrics, which ended the run, so it has no timeline. Its profile of 3 s at the onset:

| Share of the core | |
|---|---|
| The nine read ports | 26% |
| Tokio's threads | 70%, mostly TCP, TLS records and sessions, with hardly a handler |
| Consensus, by its own symbols | 1.5% |
| The curves and rustls | 6%. The whole machine accepted 818 connections meanwhile |

We had guessed at 40,000 handshakes, by clients that dial their third node. That profile speaks against it. By our reading it is **pings**, which no metric counts:

1. Each of some 33 threads was always ready and had 3% of the core. So a port can be silent for 100 ms from the scheduler alone.
2. A read that has heard nothing for that long has its node pinged over TLS, up to five times a second (`net/src/link/datagrams.rs`). Word of a crowd stops that only while it is fresh.
3. Pongs are made on the threads of consensus. So applying falls behind, reads wait longer, and more clients ping.
4. A node that is over 4,096 entries behind turns readers away. If all three of a set are, each read goes round the set. That would fit the 4.4 requests and the region that stayed down, and no measurement shows it.

What to try, in this order: count pings; ping for a late datagram only once the port has been silent for 700 ms; and turn no reader away for lag unless a peer has less.
None was tried, since it could not have been run at full size, and an earlier change that helped at a small size [failed at the full one](queueing-a-flood.md). Later pings were also tried there, on links that are short of packets, and gained nothing.
Nodes with machines of their own have no step 1, so they should need a larger flood. That has not been run.

## A disk's readers take turns

A disk served reads in the order in which they came. In the simulator, with disks of 20 ms, one user's 3,000 reads kept another's waiting for **940 ms**. Each reader now has at most 16 reads in a disk's queue (`storage/src/readers.rs`), and the test demands under 100 ms.
A read of a block names no user, so a mount that speaks for all counts as one reader for each machine. Naming the user would take a new field in six calls.

It was in the build above, and that row is still missed. On tmpfs most reads never reach the disk's queue, and what is short is the cores. Writes have no turns at a disk.

## Old clusters and real disks

`--aged` with 5 million files, at 105,000 a second, served **50,000**, with 50,000 reads of the disks a second. 429,467 calls failed or were never sent. That was before [cold reads stayed at the port](cold-reads.md).

**Not run:** `--sync-ms 1` and `5`, `--dir` on a real disk, `bench-fleet`, and the flood with ec2acdd3. The machine's time had run out. One smaller run with syncs of 1 ms is void, since its own load was a second late.

## Not built

One handshake for a replica set, replies that name suspects, and turns for users in the logs' queues and at the cores.
