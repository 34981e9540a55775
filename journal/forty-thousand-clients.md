# Forty thousand clients on real machines

[journal/measurements/scaling.md](measurements/scaling.md) has the runs. This is what we believed before them, and what they said.

- **We expected cores to be the limit, with packets close behind.** It was packets alone. The same 18 metadata machines served 500,000 calls a second to 10,000
  clients and 1,770,000 to 144, and had cores to spare both times.
- **We expected to keep the bounds at some rate.** A bare round trip between two idle machines had a median of 2 ms and a slowest 1% of 5 to 8, and a read in the
  primary needs two. We measured that only after a first run had missed its bounds at 10,000 calls a second. It should have come first.
- **We thought that the collapse was cured.** The first one, with 2,000 clients, led to [clients that measure lag](overload.md), and 10,000 clients then ran at the
  tunnel's limit without harm. But lag is measured on a connection that works. Once connections are lost, nothing slows a client down, and 13,000 of them dialling keep a
  machine's network full by themselves. The rehearsal on loopback could not show it, since loopback drops nothing.
- **We thought that a node's return was the easy half of a failure.** Its death cost three seconds. Its return began the collapse.

## The second attempt

We [repeated the collapse on one machine](overload.md#a-crowd-of-quiet-clients), cured it there, and went back to real ones. One set then served 13,320 clients at the rate that had collapsed,
and kept its rate through two power cuts.

- **We thought that this was the end of it.** With three sets on machines that also ran the load, the first power cut took the primary down to a fifth again. A client then makes about one call a second on
  each connection, too few to measure lag by. Every node was late, so each call was given up after 300 ms, and its answer thrown away when it came. Clients hung up after two seconds, and a machine saw up to 4,500 dials a second.
- **We thought that a returning node's disk was slow**, since reads waited seconds for it. It did 38,000 reads a second. The fetches waited for a core, 100 to 900 ms each, while clients grew more patient with it.

What was built for those two, all at once, so we do not know which helped most:

| | The price |
|---|---|
| A call's first attempt stays open beside the later ones, and its answer is taken | an answer that was late makes the client more patient for ten seconds |
| A node may be silent for as long as the client's slowest recent read, up to a second | a second failure within ten seconds costs up to 0.7 s more |
| A client hangs up on a metadata node after 6 s and not 2, and overlaps a dial after 4 s and not 1 | a connection that is dead for good, to the only node that can help, costs that much longer |
| A read that waits 250 ms for the disk is sent to another node | when all are that slow, each fetches the row, and the read may fail where it used to wait |

The same faults then cost a sixth as many failed calls, and dials fell to a third. The first power cut was worked off within half a minute. **The second, of the coordinator's leader, still overloaded the primary
for the rest of the run**, and neither kept the bound of 1.5 s.

**The last row's price was real, and that limit has been replaced.** In the simulator, with three cold replicas whose disks took 400 ms, one `stat` had all three fetch its row. That triples the disks' work just when they are behind.
A read now waits up to 250 ms for one of 512 places, *before* its first fetch, and once in it stays to the end. So a read that is sent away has cost the disk nothing. Dropping a queued fetch at 250 ms would
also save the work, but no read would ever end while every node's runners start that late. The new price: up to 512 reads wait for a slow node until their clients' first timeout of 1.25 s. This has not been run on separate machines.

## What to try next

Not built, and in the order of our confidence:

1. Servers that shed early, writes last. Under overload a move, with its four round trips, starves before any read does.
2. TLS resumption across the nodes of a set, or a spare connection opened ahead, so that a death costs no handshakes.
3. Clients that go back to a returning node over many seconds, and leadership that goes back to it only once its caches are warm.
4. A coordinator's leader that leads no shards and serves no reads, where there are nodes to spare. Every client of the primary is connected to it.
