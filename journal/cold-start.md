# A cold start of 40,000 clients

## The problem

When 40,000 clients started in one second, 2,000 calls a second were served, for as long as the run lasted. The goal is that all are served within 5 s.

## The roofline

By arithmetic a handshake takes each end about 250 µs: two X25519 operations, a signature, two verifications, and the kernel's part. One for each client is 10 core-seconds at each end, or 0.6 s on 16 cores.
The first four reads over TLS, the ticket and the calls that fell due meanwhile take about twice that again. So the start should take 2 s, and faster curves were not what was missing.

| Before its first answer | Before | Now |
|---|---|---|
| Handshakes outside the primary | 3, to hear a majority's tide mark | 1. Its node asks the majority, once for all who wait (`GetSetMark`) |
| If the first node took 300 ms | its answer was thrown away, and the next was dialled | the next is dialled beside it, and dropped if the first answers |
| If a dial took 1 s | another began beside it | after 4 s |
| With 1,024 handshakes open at a node | **the oldest was aborted**, mostly after the node had done its part | they may use every descriptor that connections do not |
| Other work at the node | queued behind all handshakes | behind at most 16 steps |

We take the fourth row for the collapse: 13,333 dials a second leave each handshake 77 ms. That is from reading the code; our one profile came after the storm. The changes were not timed one by one.

A handshake that has begun goes before any that has not, and one that has queued for 4 s is dropped unbegun, since its dialer is about to give up.
The dial of the standby, which came 15 s after the start for all at once, is spread over 5 to 15 s.

## Measured

`scripts/bench-crowd --cold-start --timeout 5s`, one run each.

| | Served in seconds 0 to 4, thousands | Longest wait | Failed |
|---|---|---|---|
| 10,000 clients, 28,000 a second, 8 cores, no LTO: before | 0.2, 0.1, 0.7, 36, 57 | 5.8 s | 0 |
| now | 9, 26, 32, 31, 28 | 3.1 s | 0 |
| 40,000 clients, 112,000 a second, 32 cores: before | about 2 throughout | | 711,473 |
| now | 24, 94, 152, 122, 112 | **2.9 s** | 0 |

**Wrong guess:** that a quarter of the clients on a quarter of the cores would collapse too. The limit of 1,024 does not shrink with the crowd.

## Not built

- Taking the mark from one node's lease, with no poll. A new client's first read would then rest on a clock.
- A cache of verified certificates would save a sixth of a handshake. In the client it would gain only in the load generator, whose clients share a process.
- A ticket in the handshake would save four reads over TLS, but cost every one-shot command a socket.
- Nothing was done about the first handshake with a storage node, which [relays](relays.md) had brought to one for each client.
