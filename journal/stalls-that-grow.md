# A short stall that lasted seconds

## The problem

One run at 310,000 calls a second had a wait of 3.2 s and three failed calls, and [left no record of why](guided-build.md). On 84 machines an overloaded primary [levelled off with idle cores](where-the-time-goes.md#what-it-showed).

We cannot say what began that stall. But a host that takes a virtual machine's cores for a moment is common, so we asked what the cluster makes of one. All metadata nodes were stopped for 200 ms, under 85,000 and 95,000 calls a second from 12,000 clients.
At `b0b17178` reads then waited for up to 2.0 and 1.7 s, and 15 and 12 writes failed after 7 s, with a timeout of 5. That is the same picture. The limit is the stall and the time to work off its calls, which is about half a second at that load.

## Two causes

**Deferred readers were sent away for too long.** They come back at half of the pace at which the port has lately served calls. After a stall nearly all that has queued is too old, so the port defers much and serves little, and took itself for slow.
Each of a client's packets also booked a turn of its own. So pauses reached their limit of 2 s, and the port caught up and idled, since it cannot call anybody back.

- **Kept:** the pace counts a deferral as half a call.
- **Built and taken back** (`7a032c53`): a bound, so that no pause exceeds the shortest by more than the overload has lasted. That is exponential backoff, kept by the server.

**A write's datagram was lost when the socket overflowed**, and a client that has heard of a crowd waits 5 s for a write. [4550](bugs/4550-a-lost-write-was-waited-for-while-its-node-was-crowded.md) had only bounded that.
The probes that watch a late write now *recall* it by its call's id. A node that has not had that call notes it as seen, and declines it. The window that already keeps a write from running twice then keeps it from running at all, so the node needs no new state.
The client sends it over the connection, and is in no doubt about it. A write that is merely slow is not repeated, so this cannot multiply writes. A lost *reply* still costs the timeout.

## What each gains

One load of 75,000 a second from 10,000 clients, on three cores of servers and five of load, no LTO. It had six stalls of 200 ms, 6 s apart, each with other switches. So each figure is of one stall.

| The pace | The bound on pauses | The recall | Longest wait, ms | Failed calls |
|---|---|---|---|---|
| | | | 1,560, and 5,193 for those that failed | 12 |
| | | yes | 1,734 | 0 |
| **yes** | | **yes** | **1,039** | 0 |
| | yes | yes | 836 | 0 |
| yes | yes | yes | 857; 876 | 0 |

Callers who come back sooner are deferred again more often. `simulated/floods.rs` makes 20,000 calls in a flood, and allows fewer deferrals than that:

| | Before | The pace | The bound |
|---|---|---|---|
| The flood is served in, ms | 1,131 | 963 | 825 |
| Deferrals | 14,842 | 17,998 | 20,308 |

So the bound failed that test, and most of its gain is had without it.

## Idle cores under overload

At `b0b17178`, with 220,000 a second offered to three cores, 157,000 were served and 0.1 cores idled. The load's cores were full too. So that run did not show the primary levelling off, and the pace above is only a likely cause of what the 84 machines showed.

## What stands in the way

A stall of 200 ms still makes some calls wait five times as long. The load generator is itself up to 370 ms late meanwhile, since a late call costs it hedges, pings and the retry loop.
At full size, with both changes, a cluster near its peak that had fallen behind still [did not catch up](longer-rounds.md#what-stands-in-the-way).
