# Overload

The goal: while twice the peak is offered, at least 80% of the peak is still served.

## Too many calls

`scripts/bench BINARY overload`, once, for 3 seconds each, on a quiet machine with 16 cores for the servers, built with fat LTO:

| | a second | of the peak | requests an operation |
|---|---|---|---|
| the peak: a closed loop with 12,288 in flight | 855,000 | | |
| twice that offered, 12,288 in flight | 692,000 | 81% | 1.02 |
| twice that offered, 200,000 in flight | 587,000 | **69%** | 1.64 |

**The flood misses the goal.** The only errors were calls that the generator never sent, but many requests were repeats. Servers
shed nothing before 16,384 calls wait on a connection, or 65,536 in all, and clients took the queue for silence. With the changes below, three floods sent 1.24 to 1.39 requests
an operation against 1.30 to 1.78, but were served no better: 88, 94 and **68%** of the peak against 83, 100 and 105%.

A first measurement showed 145% and 182%. It took the usual closed loop for the peak, and that mostly waits for other regions.

## Too many packets

On virtual machines whose network carried about 100,000 packets a second each, 2,000 clients offering 160,000 calls a second
collapsed, with 10,000 retransmissions and 1,400 dials a second. TCP cannot slow down a connection that has one small packet on
its way. When one was lost twice, its client took the node for silent, and sent all its open calls again to another.

It can be repeated on one machine. In a network namespace, this leaves loopback 10,000 packets a second:

    tc qdisc add dev lo root tbf rate 100mbit mpu 1250 burst 70000 limit 70000
    tidewater bench op lookup --clients 200 --rate 8000 --duration 5s --warm-up 2s

One region with three voters, whose messages shared the limit. It was set once the clients had connected. One run each, on a busy machine:

| Offered | served before | median wait | dials | served now | median wait | dials |
|---|---|---|---|---|---|---|
| 2,500 | 2,494 | 138 ms | 0 | 2,490 | 7 ms | 0 |
| 8,000 | **31** | 4 s | 1,697 | 8,001 | 188 ms | 92 |
| 16,000 | **1,768** | 4 s | 718 | 16,821 | 209 ms | 186 |

So a client came to measure *lag*, by its pings, and to let calls share packets for up to 100 ms while there was some. **That was not enough.** A
client of a [real crowd](forty-thousand-clients.md) makes a call every 100 ms or less often on each connection, so it had nothing to gather, and 40,000 of them collapsed.

## A crowd of quiet clients

`scripts/bench-crowd` repeats that on one machine: 2,000 clients run the main job on three voters, each of whose links carries 8,000 packets a second each way
and queues 2,000. The nodes' own messages share those queues. It is full at about 12,000 calls a second. Old (`2ceb71a`) and new (`e1e0440`) took turns on a quiet machine, for 15 s each:

| Three runs each | before | now |
|---|---|---|
| 30,000 a second offered: served | **nothing** | 17,000 to 42,000 in each second, 30,000 on average |
| calls that ran out of their 5 s | all | 0.8%, 2.2%, 1.4% |
| 8,000 offered, and a leader killed for 3 s: served in the last four seconds | **nothing** | 8,000 to 9,000 |
| calls that ran out of their 5 s | 52,246; 49,396; 41,721 | 4; 19; 22 |
| dials | 44,000 to 52,000 | 5,900 to 6,800 |
| 14,000 offered, and the same fault: the last four seconds | the load gave up | 14,000 to 17,000 |

It is slow there, with a median of about a second at 30,000, and the kill still costs two or three seconds at half the rate or less. But it comes back by itself.
What does that is in `net/src/link/lag.rs`, `link/` and the client's `retry.rs` and `routing.rs`:

- Packets to a metadata node are four times the lag apart, and at most a second, unless they are full. A caller that waits for each answer is not held back.
- Pings keep that distance too, and tell it to the server, which gathers its answers for half of it.
- A node may be silent, or take to answer, ten times its lag longer, and a retry pauses for four times. So while there is lag, a paused node costs a call more than the usual wait.
- A round trip far above the lag is checked by another ping at once. Without that, a node that stalled for 1.5 s and died soon after passed for a congested one, and cost a call 18.7 s in the simulator.
- A client that left a node only for its silence goes back at the first sign of life. If all are silent it stays where it is.
- A link that is down dials only after somebody has tried it. Before, a crowd dialled a dead node four times a second each, and all got through in the instant of its return.

**Our wrong guesses**, each from a single run at 30,000 on a busy machine:

- *That longer gaps and fewer pings would do.* Nothing was served still. Once packets are dropped the voters lose their leaders, and every call is retried every 300 ms, which fills packets by itself.
- *That the last two pongs were evidence enough.* They take over a second to come, and by then every client has dialled every node. Counting the ping that is still out as the second
  one was the change that ended the collapse.
- *That requests were the packets to save.* The way out of a node filled first, since calls that came in one packet are answered as each leader confirms them.
- *That only connections with many calls mattered.* A lone write that waited for seconds was pinged five times in each, at three packets a ping.

Lag counts as 255 ms at most. An audit paused one node twice within a second, and a mount then waited ten times the pause.
[Real machines](forty-thousand-clients.md#the-second-attempt) needed more than all this, and so did [a still quieter crowd](bugs/615-overload-after-a-leaders-death.md). The constants were chosen, not tuned. A gap that goes on growing for as long as there is any lag would drain the queues, and was not tried: on a network or a machine that is merely
slow it would grow without end. Connections to storage nodes measure no lag.

Rejected without trying: Nagle's algorithm, or holding calls back while others are unanswered. A read would then wait for a
delayed acknowledgement, or behind a slow write, on an idle network too.
