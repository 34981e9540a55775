# Runs on many machines, up to 5864b110

Every run, as it was written up at the time. [docs/running/scaling.md](../../docs/running/scaling.md) has the latest figures.

The target is 2,000,000 calls a second from 40,000 clients inside the [wait bounds](../../workloads/README.md). **It has not been reached.** By our figures it takes about 180 small
machines, and 72 were the most to be had. In three regions:

- **1,500,000 a second held for two minutes** on 100 million files, 3,900 moves a second among them, but from only 288 clients, whose calls share packets.
- **40,000 clients held 400,000 a second**, for 30 s.
- **No run kept the wait bounds**, not even at 30,000 a second. The bare network took most of the 10 ms or more.
- **Metadata grows nearly linearly with independent clients**: three replica sets served 88% of three times what one did. With a few busy clients over TLS it was 62%.
- **Under a crowd, a leader's death costs seconds, and can overload the primary region for a minute.** That was a collapse, and had been much reduced but not cured when this was measured. [Clients now back off](../bugs/615-overload-after-a-leaders-death.md), which has been tried only in the simulator.
- **Bytes did grow linearly**, from 8 machines to 32, where 14 GB/s were read and verified: 93% of what raw TCP carried. 128 machines were not to be had.
- No run had a wrong answer, and `check --tree-only` of the primary found no problem after the faults, once among 101 million files and once among 9 million.

## Metadata

### On 36 and 72 machines

Virtual machines of 4 cores and 16 GiB on shared hosts, with 60, 100 and 150 ms between regions. Each region had 2 or 4 replica sets of three, and as many
machines again that each ran a storage node and a share of the load. 108 more machines were asked for, and were not to be had.

All of a machine's traffic passed through a tunnel on one of its own threads, which was full at about 100,000 TCP segments a second each way, its own
included. So **these runs measure packets**: Tidewater itself never averaged much over 2 of a machine's 4 cores. Hosts took up to a third of a
machine's time, and processors differed. Each figure is a single run.

The load is `main.toml`, open-loop unless it says otherwise. Only one file in 500 had contents, a tenth of the workload's share, to fit the disks. What the load
itself published had its full size. Waits are the median and slowest 1% of `stat` in ms. *Bare* is an echo over TCP from a load machine to two or three
metadata machines of its region, during the run; a read in the primary needs two such trips.

| Commit | Sets, files | Clients | Offered | Served | For | east | west | bare, slowest 1% |
|---|---|---|---|---|---|---|---|---|
| `13ce510` | 2, 10 million | 576 | 30,000 | 29,957 | 12 s | 6.0 / 14 | 2.7 / 12 | 4 to 7 |
| | | 2,000 | 100,000 | 99,987 | 12 s | 8.5 / 27 | 3.1 / 15 | |
| | | 10,000 | 300,000 | 300,027 | 15 s | 19 / 71 | 6.4 / 55 | 12 to 26 |
| | | 10,000 | 500,000 | 499,815 | 15 s | 35 / 125 | 12 / 98 | |
| | | 144 | closed loop | 1,766,315 | 15 s | 26 / 87 | 11 / 43 | |
| `262df5f` | 4, 100 million | 40,000 | 400,000 | 400,267 | 30 s | 21 / 94 | 7.9 / 35 | 9 to 42 |
| | | 40,000 | 1,000,000 | **323,619** | 30 s | 47,000 / 74,000 | 23,000 / 41,000 | 10 to 43,000 |
| | | 288 | 1,500,000 | 1,500,684 | 120 s | 38 / 203 | 9.6 / 88 | |
| | | 288 | 2,000,000 | **1,690,643** | 30 s | 112 / 5,900 | 3,800 / 8,500 | |

![The slowest 1% of stat against the rate served](scaling/sizes.svg)

An operation took 1.02 requests in every run that held, however cold its clients were. The longest wait at 1,500,000 was 20 s, and the slowest 1% of moves from other regions took 10 s.

These two sizes say nothing of growth, since they differ in files and in clients as well. The collapse at 1,000,000 came before the [cure for crowds](../overload.md), and so
many machines were not to be had again.

Measured from outside, just after the run that collapsed, the median machine used 76% of its cores and 46% of its memory, and the fullest 100% and 74%.
[runs.txt](scaling/runs.txt) has each run's use as seen from inside, and every operation's waits.

Making the 100 million files took 7 minutes. A metadata node's store held a quarter of them in about 1.3 GB shortly before the end, and its machine used 8 to 11 GB of memory with a `cache` of 6.4 GiB.

### Growth

One region at `5864b110` without LTO, on virtual machines of 2 cores with an MTU of 1,500: three for each replica set, four for storage and ten for the load. Each set had 1,500 independent clients and 100,000 files.
Each figure is one run of 10 s. Waits are the median and slowest 1% of `stat` in ms. No call failed, and no answer was wrong.

| Offered for each set | One set served | Waits | Three sets served | Waits |
|---|---|---|---|---|
| 10,000 | 9,969 | 5.5 / 23 | 30,015 | 8.9 / 48 |
| 20,000 | 19,995 | 8.5 / 54 | 59,976 | 13 / 88 |
| 30,000 | 29,965 | 10 / 61 | 89,516 | 23 / 644 |
| 45,000 | 45,034 | 57 / 570 | 134,940 | 81 / 573 |
| 75,000 | 79,402 | 420 / 3,150 | 209,865 | 800 / 3,980 |

The slowest 1% of a bare echo by UDP took 3 to 27 ms beside one set, and 12 to 57 beside three. A read in the primary needs two such trips, so these machines cannot show the wait bounds.
By arithmetic, 2,000,000 calls a second take 200 of them for metadata, at 30,000 for each set. That was not run.

### Growth with a few busy clients, over TLS

Only 26 such machines were to be had, so each ran a metadata node, a storage node and load. One in the north ran two metadata nodes and no load. Commit `6672ce7` without LTO,
three regions, 3 million files for each set, and one run of 20 s each. More was offered than could be served, so the waits were seconds and mean nothing.

![What was served against the number of machines, for metadata and for bytes](scaling/growth.svg)

| Machines | Sets a region | Clients | Offered | Served | Of linear, by machines | Busy cores of 4, and Tidewater's |
|---|---|---|---|---|---|---|
| 9 | 1 | 144 | 400,000 | 333,535 | | 3.2, 2.1 |
| 17 | 2 | 288 | 800,000 | 504,869 | 80% | 3.3, 1.9 |
| 26 | 3 | 432 | 1,200,000 | 597,478 | **62%** | 3.1, 1.6 |

From outside, the median machine of the first two used 91% of its cores and 24% of its memory. **Packets bend the curve.** A machine received 0.7, 1.3 and 2.5 of them for each call that it
served. A client's calls are spread over more connections, so fewer share a packet, and less stays on one machine: a third at first, and a ninth in the end.

With 13,320 clients and 100,000 calls a second for each set, 9 machines served them all, with a median `stat` of 186 ms in the primary. 17 served the reads, but under half of the moves and removes.

### A crowd on one set

One region, with 3 machines for metadata and 6 for storage and load, 13,320 clients and 2.5 million files, at `5f31bfc`. That is a region's share of the 40,000 on one of its four sets.

| Offered | which is, in three regions of four sets | Served | `stat`, median / slowest 1% | Requests an operation | Failed calls |
|---|---|---|---|---|---|
| 80,000 | 960,000, which had collapsed | 79,848 | 45 / 465 ms | 1.03 | none |
| 166,000 | 2,000,000 | 136,565 by the 11,100 clients that could begin | 1.8 / 11 s | 1.29 | 8,646 |
| 33,300, with the power cuts below | 400,000 | 33,264 | 16 / 880 ms | 1.05 | none |

In the last the hottest shard's leader lost power, which cost 0.6 s at most, and then the coordinator's, which cost 2.9. Their returns cost up to 5.3 s, since a node that starts is cold.
It now lets 512 reads wait for its disk, and sends others elsewhere after 250 ms. From outside, the metadata machines used 74 to 89% of their cores and 12 to 16% of their memory.

### Failures under 40,000 clients

The 26 machines, at 120,000 calls a second. Those of the primary had 3.2 of their 4 cores busy before the first fault, so this is near their peak. A power cut also took that machine's storage node and load,
whose answers are not counted. The servers were of `6672ce7`, and so were the first run's clients. The second's were of `8a001f2`, and its faults came 9 s later. The plot is of the second.

![Calls served in each region during the faults](scaling/faults.svg)

| Second | Event | First run | Second run |
|---|---|---|---|
| 24, 36 | The hottest shard's leader loses power, and starts again | East falls to a fifth of its rate, and waits grow for the rest of the run | East keeps its rate, and no call fails. Some wait **8 s in east and 14 elsewhere, against a bound of 1.5**. All is as before by second 49 |
| 54, 66 | The coordinator's leader does the same | | East falls to two thirds, and in the end to a third. Some calls run out of their 30 s |
| 84, 96 | The primary is cut off, and healed | The others refuse writes | The same. **Their reads go on undisturbed**, with a slowest 1% of 19 and 93 ms over the whole run |
| | Served a second, of 110,000 | 95,896 | 105,507 |
| | Calls that failed or were never sent | 1,338,018 | 217,508 |

An earlier run on the 72 machines at 400,000 a second went like the first. Its power cut cost 2.2 to 3.0 s.

### What stops it

1. **Packets.** Two million a second would take about 180 such machines, if the 500,000 on 36 grew in proportion, and the growth above says more.
2. **A crowd is dear to move.** Each of a dead node's 4,400 clients needs a handshake with another, and the two survivors of its set get half as much load again. Near the peak there is no room for that,
   and an open loop's backlog then keeps them full. [The journal](../forty-thousand-clients.md) has what was done and what is left.
3. **A write from another region waits for the tide mark**, which intents hold back. [Postdating](../tide-mark.md) halved their share on one machine. Here such a `remove` still took 250 ms at the median.
4. **A move is four round trips** inside the primary, against a `remove`'s two, and [waits for the slower of two shards](../logging-only-decisions.md).

## A fleet of 60,000 disks

**Run, with stand-ins.** [`scripts/bench-fleet`](../../scripts/README.md#a-full-size-fleet) with nine real metadata nodes, and 10,000 calls a second of `main.toml` from 96 clients. The 1,500 storage nodes were stand-ins, so this says
nothing of disks or of repair. All shared 24 cores **with other work**, at a load average of 30 to 40, and the build had no LTO.

There were two runs, with phases of 20 and 30 s. Founding took 63 and 56 s, for 154,285 volumes. No call failed and no answer was wrong, but **the wait bounds held only while the fleet was idle**.
The slowest 1% in the primary, in ms, in each run:

| The fleet | `stat`, of 10 | `move`, of 50 | `publish`, of 100 | `status` took, s | Cores of a metadata node |
|---|---|---|---|---|---|
| is idle | 9.9, 3.5 | 25, 6 | 31, 15 | 1.2, 1.1 | 0.7 to 1.0 |
| grows by a quarter | **58, 30** | **127, 77** | **265**, 99 | 1.8, 1.9 | 0.9 to 1.8 |
| loses a rack of 20 nodes | **45, 28** | **117, 76** | **101**, 66 | 1.7, 1.5 | 0.9 to 2.3 |

With only 8 cores for everything and half the rate, founding took 103 s, and the idle fleet missed the bounds too: `stat` took 33 ms.

**Simulated.** A cluster of 9 or 12 storage nodes spreads itself over racks under load, and then loses one with no failed write and no unreadable file. Reading makes no request to the registry, unless a read fails or a storage node is slow to answer.

**Calculated**, from sizes in [the journal](../large-registry.md). Each storage node reads the table of volumes when it starts, which is 31 GB for a region of 500. Each change of the map sends 3.6 GB to 40,000 clients.

## Bytes

The target is `bulk.toml` on 8, 32 and 128 storage machines, with reads that grow at 85% of linear and reach 70% of raw TCP. **Both are met up to 32 machines, and 128 were not to be had.**
Each figure is a single run, with a build that has no LTO.

### On separate machines

Commit `8a001f2`, one region, machines of 4 cores and 16 GiB, and three more for metadata. Each ran a storage node and one client with 24 calls in flight, for 12 s after 6 of warm-up.
So one read in 8, 16 or 32 never left its machine, if reads were even, and that is taken off. The files grew with the cluster, fit the page cache, and lay 4 to a directory so that all machines shared their making.
Raw TCP is two streams from each machine to each other one, as a client has, just before the run.

| Storage machines | MB/s read and verified | Of linear | Between machines | Raw TCP | Of raw TCP | MB/s written beside | MB/s when only writing | Busy cores of 4, and Tidewater's |
|---|---|---|---|---|---|---|---|---|
| 8 | 3,572 | | 3,126 | 3,716 | 84% | 66 | 1,335, at 4+2 | 2.6, 0.8 |
| 16 | 7,144 | 100% | 6,698 | 7,304 | 92% | 130 | 1,985, at 10+4 | 2.7, 0.9 |
| 32 | 14,347 | 100% | 13,899 | 14,988 | 93% | 274 | 3,827, at 10+4 | 2.7, 0.9 |

No call failed, and no answer was wrong. From outside, after the largest run, the median machine had used 66% of its cores and 21% of its memory. Six machines of only 2 cores, at `2ceb71a`,
were bound by those and reached 62 to 69% of raw TCP. [bytes.txt](scaling/bytes.txt) has the raw results.

### On one machine

`scripts/bench-keeper read --mbit 100` limits what each storage node sends to 12.5 MB/s, so that links are the limit and cores are not. That shows how evenly they are used, and nothing of a real network.
No block is [lent](../crowds.md) at that speed. The workload was `bulk.toml` with 12.5 files a node and **a shorter tail**: the largest 1% have 16 MB,
and none more. Runs took 6 s after as long a warm-up, with `5216fda` as it was before its last rebase.

![Verified reads as a share of all links, against the number of nodes](scaling/links.svg)

| Storage nodes | 8 | 32 | 128 | 128 against 16 times 8 |
|---|---|---|---|---|
| MB/s verified, 2 calls in flight a node | 75 | 300 | 1,162 | 97% |
| the same with 4 | 82 | 338 | 1,312 | 99% |
| of all links, with 4 | 82% | 84% | 82% | |

**With files of up to 128 MB**, and 3 in flight a node, 128 nodes verified only 52 and 54% of their links, and a few calls failed. [links.csv](scaling/links.csv) has those runs and the ones above.
Readers were hanging up on connections that TCP had starved, and [no longer do](../crowds.md#slow-links). Before that fix, and with it (`13beeb6` before its last rebase):

| Storage nodes | 8 | 32 | 128 |
|---|---|---|---|
| seconds measured, after as long a warm-up | 25 | 25 | 15 |
| checked, of all links | 72%, **81%** | 76%, **79%** | 57%, **63%** |
| sent, of all links | 93%, 88% | 87%, 83% | 84%, 69% |
| connections hung up, in the whole run | 113, 0 | 286, 1 | 1,738, 13 |
| attempts at a span that failed, in the whole run | 16, 0 | 9, 0 | 355, 0 |

These are single runs. A probe in the client counted each span as it passed its checksum, because the last calls of a run take too long to wait for; so failed calls were not counted.
**128 nodes reach only 77% of linear growth from 8** with these files. Little of what is sent is lost now, but the busiest link was 99% full and the idlest 32%.
We take the cause to be a few large and popular files, which are not lent at this speed.

### Spinning disks

These are real nodes on **modelled** disks of 100 seeks and 150 MB a second, with no cache: one run each of `scripts/bench-seeks --copies-up-to 4MiB`, on 16 disks with [the settings for them](../../docs/running/deployment.md#spinning-disks).

| | |
|---|---|
| Files of 2 MB read a second; saved | 832; 279 |
| Ranges of 64 KiB read a second | 1,248 |
| `bulk.toml` | 2,110 MB/s, or 88% of the disks' rate |
| of that, with one disk dead and being rebuilt | 92% |
| `bulk.toml` if seeking and moving bytes take turns (`--model summed`) | 1,102 MB/s |

By the last row, 1 TB/s takes about 14,500 fully busy disks, or 7,600 by the third. That is calculated.

### The copy backlog

Three regions of 8 such machines, 60, 100 and 150 ms apart, with clients in all of them. For 20 s they read 9,928 MB/s and wrote 146.
No region's backlog grew, or was seen above 660 MB, and all were empty when the last call had ended. That is far from the 20 GB/s of the target.

On one machine, with a link of 160 Mbit/s and 150 ms that writers fill to 70%, a backlog of 30 s drained in 87 s for files of 2 MB, and 135 s for files of 20 MB. Files of 10 KB on half that link took 80 and 86 s, on a busy machine (`scripts/bench-keeper drain`).

![Each region's backlog during the run](scaling/backlog.svg)

## Extrapolated

None of this was measured. It assumes real network cards, on which a call costs what it does on loopback with no batching: 47 µs of a server for a lookup, in one run with 2,000 clients.

| For 2 billion files, 300 PB, 20 GB/s written and 1 TB/s read | | From |
|---|---|---|
| Metadata machines in each region | 20 of 16 cores, in 4 sets of 5 | 670,000 calls a second at 100 µs with writes and confirming is 67 cores; the hottest set has 29% of them, and should be a quarter busy |
| A shard | 8 million files, 1.6 GB | 200 bytes a file. 55 were measured, but most of those files were empty |
| A metadata node | 100 GB on disk; 256 GB of memory | 64 shards. [Beyond memory](../little-memory.md) it serves a third as much, so the state should fit |
| The coordinator | 60 million directories, some 6 GB | 32 files a directory, as in these runs, at a guessed 100 bytes |
| Disks in each region | 26,000 of 20 TB, in 1,100 machines of 24 | 1.4 bytes a byte at 10+4, 80% full |
| Reads | 300 MB/s a machine, 13 MB/s a disk | a third of 1 TB/s in each region. 448 MB/s a machine were measured, from memory |
| The volume table | 200,000 volumes, 80 MB encoded, on every storage node too | [154,000 volumes take 61 MB](../large-registry.md) |
| The rest of the registry | 3,400 nodes and 78,000 disks; a map of 200 kB; 6,600 heartbeats a second at each replica | two a second from each storage node |
| Connections | 2,700 to 13,000 at a metadata node; up to 15,000 at a storage node, which then closes idle ones | [13,300 clients a region](../many-clients.md) |
| Between regions | 13 GB/s into each, and under 100 MB/s of logs | each region pulls the two thirds that it did not write, without parity |
| Repairing a disk | 5 to 6 hours | 16 TB in 86 volumes, each rebuilt on a different disk at a guessed 10 MB/s while users come first |

**At ten times that**, the coordinator goes first: 58,000 transactions a second is beyond the 48,000 moves that one has done on loopback with nothing else to do. Next is the
hottest file, whose 5% of all reads only one set in each region can answer. Then the heartbeats and the map, which every replica of the registry hears and every client holds, and the
[tide's gossip](../gossip.md), which needs another level at about 200 nodes a region.
