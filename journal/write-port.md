# The write port

**The goal was 170 µs a write, and it saves about 45.** It is kept for that, and because [taking a write at any voter](writes-through-a-failover.md) builds on it.
[docs/design/retries.md](../docs/design/retries.md#a-write-by-datagram) has the rules.

## The problem

Writes are 1.3% of the main job's calls, and over half of its cost once reads are cheap. A profile of ec2acdd3 gave a write 1,090 µs on nine replicas, of which 334 were TLS, sessions, codec, TCP and wake-ups.
Each write woke its first node by itself, on a connection that had been cold for seconds, and then waited for a round of 20 ms.

## The limit

A datagram each way is 4.6 µs at a bare server. A round needs three steps among the voters (prepare, decide, settle), a seal, and a packet each way between every forwarder and every leader. Counting an append and an
acknowledgement for each step, leader and follower, that is about 130 packets a round. At 6,500 writes a second that is one for each write, or some 30 µs of transport in all.

## The design

- **One copy.** [The old objection](shelved/datagrams.md) was that one copy of a datagram may be refused while another is applied. So the client never repeats the packet, and the port opens each packet, and starts each call's number, once.
  A sealed failure then proves as much as one on a connection. Silence, an unsealed refusal of the ticket and a closed channel all leave the write in doubt.
- **Only by invitation.** A node says in each reply whether it has had a crowd of writers in the last 2 s. Without a crowd there is no round to wait for, and a datagram would only add a hop between threads.
  It would also be worse in an outage: a connection knows that its node is dead before the write leaves, so the write is refused and not unknown.
- **To the node where the client reads**, in the primary too. A client has no ticket for the other two leaders, and now needs no connection to them. The voter forwards.
- **The port's threads only queue bytes.** A port has a round each millisecond, with less than one write in it, so waking the runtime once for each of those would save nothing. One task sleeps until 2 ms before the writes' round.
- **A write that is up to 5 ms late still joins its round**, if it has waited elsewhere. Before, a forwarder that was 2 ms late cost its writes 20 more.

## What it gains

One build without LTO, with a switch for the invitation. Three regions on six cores of a busy machine, tmpfs, 1,500 clients, files of 2 KB, 16,000 calls a second of which 2,290 were writes. Four runs of 6 s in one cluster, off and on in turn.
The figures are µs a write, from perf's stacks at 299 Hz, without the read ports.

| | Off | On | Off | On |
|---|---|---|---|---|
| Six learners: TLS, sessions, TCP, parking and waking | 165 | 122 | 153 | 117 |
| Three voters: the same | 199 | 191 | 200 | 195 |
| Their handlers of writes | 68 | 82 | 73 | 74 |
| All that the nine do | 1,161 | 1,193 | 1,179 | 1,146 |

So transport falls by 51 and 41 µs, and **the total does not show it** above the noise of the store's flushes. The voters gain nothing, since what they save on clients they spend on forwarding.
At 3,430 writes a second the six cores were nine tenths full, and flipping the switch each second showed no difference either. It was not measured by itself on a quiet machine.

## Why the guess was wrong

We took the 334 µs for a cost of each write. Most of it is a cost of each *round*. A trace of the calls that nodes make, at 46 writes a round:

| In one round | A voter | A learner |
|---|---|---|
| Envelopes | 31 to 35 | 3.2 |
| Calls to the witness | 3.8 to 6.0 | |
| Asks, to confirm the registry or the coordinator | 3.1 to 5.6 | |
| Waves, at the coordinator's leader | 6.9 | |
| Reports of the tide mark | | 6.1 |
| Forwarded writes | 2.4 to 4.1 | 4.3 to 5.4 |

A voter's threads wake 80 times a round. A round falls into about seven small ones: saves follow their question to the registry, writes wait for intents, transactions conflict in the shared directories, and each of those steps
at each of three leaders has its own append, acknowledgement, commit and write of the log. The drivers take another 220 to 240 µs a write for the same reason.

## What else was tried or weighed

| | |
|---|---|
| The highest term jump and each group's leader in a table of atomics | Kept. The scans and locks that it ends were 2.2 and 7.4 µs a write in a profile of 3,900 writes a second |
| The witness hears only of the groups that decided the waiting writes, and not through the driver | Kept. The witness had 10.7 µs there, and has 8 to 12 at 2,290 a second, so no gain is shown. After a transaction it still hears of all groups, since only the driver knows its shards |
| A write from afar does not wait for the witness | Not built. That wait lies within its wait for a seal, and regions may be close |
| A voter asks itself for the coordinator's time without a connection | Kept. It was 823 calls a second at 3,900 writes, and is none |
| One timer for a call between nodes, and the other watchers only once it is late | Kept, and not measured by itself. A forwarded write had five |
| One message for all the writes that a learner forwards to a leader | Not built. They share a packet already, and all of a learner's handlers are 31 µs a write. One reply would make the batch wait for a write that waits a second for an intent |
| One thread for each node's tasks at any load | No gain: 200 µs a call against 196, flipped each second at 3,430 writes a second |
| Fewer calls to the witness, 3 ms apart | Not built. By calculation it saves 0.05 cores, and adds up to 3 ms to a write |
| Stragglers wait for the next round | Not built. It would end most of the small rounds, and put 20 ms on a `move` whose bound is 50 |

## What stands in the way

The small rounds. The design that would save over 100 µs is one leader, or one log, for all of a set's groups: three leaders' steps would be one, and a transaction within the set one entry. That rewrites the proofs of consensus.
Their cost is fixed for each round, so it falls with the rate: it is about 1.1 cores at the voters, or 170 µs a write at 6,500 a second if it stays the same.

An idle cluster of 21 nodes and a relay took 0.66 cores on this busy machine, just after a load, and woke 9,500 times a second. No function had much of that: sending frames had 13%, and `epoll_wait` 6%. **It was not reduced.**

## Tests

`simulated/write_port.rs`. Two planted bugs show the guards failing: `RunWriteFromEachPacket` and `TakeSilenceForRefusal`. The random seeds have too few writers to be invited, so they do not use the port.
The crowd's test first left its history to the checker, whose search among 150 clients' unknown outcomes had taken 29 GB when we stopped it. Each client now judges its own names.
