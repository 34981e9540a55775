# Keeping a flood's packets queued

This follows [floods.md](floods.md). **The goal, that three times the peak fails no write and is over in 3 s, is still missed.**

## The problem

A port deferred every packet that had queued for 50 ms. With 6,000 clients on 3 + 5 cores, it served 99,000 calls a second early in a flood and 41,000 at its end. Over the run it deferred 37,000 a second,
and at a lower priority 124,000 for 18,000 answers. Each deferral wakes every call of the packet twice, so the load's cores were full as well. Writes starved behind pings, handed-over reads and storage nodes' false failovers.

An open loop at three times the peak leaves two seconds of backlog for each of its own. With a timeout of 5 s, a flood of 7 s must fail calls. What can be had is the full rate throughout.

## The changes

| Switch | |
|---|---|
| n | The port keeps a packet and *acknowledges* it. It defers only after 3 s |
| m | An answer lets out the next packet only if no other call is under way. Users' turns are counted in calls, not packets |
| a | In a crowd no node of any kind is suspected sooner than reads take, a node that says that it is busy is not pinged, and reads wait longer before they are handed over |
| s | While most of a set is in trouble, reads keep to the nodes that they have tickets for |
| r | A read whose ticket is refused goes to the standby, and does not dial |

**All but n are in the product.** Together with m, a round acknowledged up to 192 full packets, and the light user of `simulated/floods.rs` waited 20 ms behind one, which failed the test.
Counting that limit in calls should mend it, and was not tried. The last commit with n is "Keep the changes against floods that helped, and record them all".

The switches are in "Experiment: switches for the handling of floods, and counts of packets by kind" and "Experiment: a switch for each change against floods".

## On real processes

Five times the base rate for 7 s, on 3 + 5 cores of a machine whose others were overloaded. One or two runs each, so small differences mean nothing.

| | Served in the flood | Failed |
|---|---|---|
| 6,000 clients, 25,000 a second, no LTO: before | 74,000 | 66,000 |
| a | 61,000 | 125,000 |
| a, and the port at nice 8 | 23,000 | 276,000 |
| a, and deferring after 200 ms | 81,000 | 32,000 |
| n | 55,000 | 109,000 |
| a, n, s, and fewer pings | 85,000 | 19,000 |
| and at least 1,024 writes open, not 128 | 84,000 | 31,000 |
| **That last at full size**, 90,000 a second and three times that | | **339,000, against 119,000** |
| 5,000 clients, 18,000 a second, unoptimized: before | 55,000; 51,000 | 65,000; 56,000 |
| **a, m, s** | 67,000 | 68,000 |
| a, m, n, s | 73,000; 66,000 | 25,000; 36,000 |

**We were wrong that a client had one packet under way.** A packet's calls are answered in several, above all in the primary, and each of those let out another. Deferring had hidden that.
We take it for why n failed alone and at full size, and m mends it. **The final code has not been run at full size.**

## Another user's flood

4,000 clients made 15,000 calls a second while another user offered nine times that, with a, n and s. The first user's median was 250 to 500 ms and 1,128 writes failed, so **its bounds were missed**.
Turns went by packet, and the flood's packets hold ten calls. Unoptimized and at 10,000 a second, a, m, n and s took the first user's median `stat` from 51 ms to 22, its slowest 1% from 4.6 s to 2.3,
and its failed calls from 7,233 to 916. Those are nearly all writes, which share one queue once they are admitted.

## On links that are short of packets

`they_get_over_it_under_a_fifth_more_load` must be back by second 50. The links are full before any fault, since the nodes' own messages take whatever is left.
A collapse begins with dials, and is kept up by 2,000 to 3,000 pings a second for 1,200 calls.

| | The second from which 90% is served, by seed; 0 means always |
|---|---|
| After [the cold start's changes](cold-start.md) | 0, 0, 36, 0 |
| a, n | 0, 31, 0, 40, 46, 0 |
| and s, and a quiet client pings only after 700 ms | 0, **54**, 0, 27, 0, 0 |
| and r, and clients return to a node over 30 s | 28, 26, 26, 0, 43, 0, 34, 29, 28 |
| A later build: none of the switches | 38, 39, 0, 34 |
| a, m, n, s, r | 32, 32, 32, 34 |
| and the later pings | 33, 32, 35, 35 |

So it still collapses once, but had no second collapse on four seeds. We had expected most from the slow return and the later pings, and kept neither.

**One retry budget lost.** It held two retries and a quarter of the recent answers, and a call that found it empty paused for 2 s. In place of the backoff it never recovered, on the one seed tried.
A quiet client lives on what it starts with, and most of the excess is pings and dials. Beside the backoff it was not tried.
