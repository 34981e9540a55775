# Overload

The goal: while twice the peak is offered, at least 80% of the peak is still served.

## Too many calls

`scripts/bench BINARY overload`, once, for 3 seconds each, on a quiet machine with 16 cores for the servers, built with fat LTO:

| | a second | of the peak | requests an operation |
|---|---|---|---|
| the peak: a closed loop with 12,288 in flight | 855,000 | | |
| twice that offered, 12,288 in flight | 692,000 | 81% | 1.02 |
| twice that offered, 200,000 in flight | 587,000 | **69%** | 1.64 |

**The flood misses the goal.** The only errors were calls that the generator never sent, but many requests were repeats. Why
was not looked into. Servers shed nothing before 16,384 calls wait on a connection, or 65,536 in all.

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

**A client now measures lag, by its pings** (`net/src/lag.rs`). They are answered at once, however slow the calls are, and are only
sent while something is outstanding. If the last two both took 10 ms or more:

- Packets to that metadata node are twice the lag apart, and at most 100 ms, unless they are full. So calls share packets.
- The node may be silent for ten times the lag beyond the usual 300 ms, and 1.25 s at most, before the client goes elsewhere.

So while there is lag, a paused node costs a call more than the usual wait. The constants were chosen, not tuned, and the two
measures were not tried apart. Connections to storage nodes have neither.

Rejected without trying: Nagle's algorithm, or holding calls back while others are unanswered. A read would then wait for a
delayed acknowledgement, or behind a slow write, on an idle network too.
