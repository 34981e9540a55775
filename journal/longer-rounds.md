# Longer rounds, and what is left of a read

## The problem

The main job is to hold 500,000 calls a second on 16 cores of servers and 16 of load, and held 279,000. The read ports had about two fifths of the servers' time.

## The limit, and the profile

`b0b17178` without LTO, one region, 5,000 clients at 110,000 calls a second, four Xeon cores for the servers and four for the load, 2.5 s of `perf`. Other work filled the machine's remaining cores. Samples are sorted by symbol, so the edges are rough.

| µs a call | The port | The load |
|---|---|---|
| The kernel: one packet each way | 5.0 | 6.1 |
| AES-GCM | 0.5 | 0.7 |
| **The limit, which is those two** | **5.5** | **6.8** |
| Encoding and decoding | 0.8 | 1.1 |
| Copies | 0.4 | 1.0 |
| Tickets, replies and rounds; the channel | 1.2 | 1.1 |
| Paths and the index; the client's walk and routes | 0.8 | 2.3 |
| Confirming, which only voters do | 0.7 | |
| tokio and the clock | 0.1 | 2.2 |
| The generator's own picking, checking and counting | | 1.9 |
| All else, with the writes' TLS | 1.1 | 3.1 |
| All | **10.6** | **19.5** |

So the port is within twice its limit at that rate, and the load within three times. Beside `memmove`, no function of ours takes the port more than 0.2 µs, or the load more than 0.5.
At 6,700 calls a second and node the same port took 20 µs a call. That fits 80 µs for each round, and is the one term that a change of design can halve.

## What was tried

Each change had a switch, which a script flipped every second inside one running load. Figures are medians of 6 to 10 seconds each. A difference under 0.2 µs in the port is noise.

| Change | Port, µs a call | |
|---|---|---|
| **Rounds as far apart as 96 calls take to come, from 1 to 2 ms** | 10.9 to 9.9 | kept. The calls that waited over 4 ms went from 13% to 24% |
| Without looking at waiting calls between those rounds | 9.9 to 9.8 | The look is kept: 28% waited over 4 ms without it, and [cold reads](cold-reads.md) need it |
| Guessing a lookup's name for the prefetch, in place of decoding the call twice (`fb6e01bd`) | 9.9 to 9.9 | removed. The profile had promised 0.3 |
| A scheduler's slice of 100 or 700 µs for the port's threads, so that they preempt others | 15.7 to 15.8 and 16.0, at `f1cd14a7` | not built. The calls that waited over 8 ms were 1.5, 1.5 and 1.9% |
| Half of the program's code in huge pages, in all processes | 20.9 to 20.8, in three regions | not built. The metadata nodes gained 0.6% and the load 0.5% |

We had expected more of huge pages. A miss of the TLB takes 38 ns on that machine, a program of 70 MB has 17,000 pages, and 21 processes share few address-space tags. So cold code is slow for the caches and the branch predictor, and not for its pages.

## Judged from the profile, and not built

- **A socket for each thread.** One thread served each node at these rates, and the second ran for under 2% as long. More sockets mean more rounds.
- **A flat table of tickets.** Finding, prefetching and checking a ticket take 0.2 µs.
- **Fewer system calls.** A round takes two `recvmmsg` and a few `sendmmsg`. The kernel's time is for each packet: the route, the receiver's socket and its `epoll`. Segmentation offload needs one receiver, so only long listings use it.
- **One wake-up less**, by letting a peer's ask begin a node's own round. The three nodes would then serve their batches at the same instant, and wait for each other's answers.
- **In the client: one queue of timers, fewer readings of the clock, raw system calls, a second pass of prefetching.** The profile gives each 0.2 to 0.5 µs, and they would add a path beside the common one.
  **So the aim of 12 µs is missed.** It needs the call without its futures and without tokio, which is a second client.
- **A listing** takes the port about 14 µs of kernel for its train, which is 0.7 for a call of the mix. The load decodes and checks every entry.

## At full size

32 AMD EPYC cores of a virtual machine, 40,000 clients, `--scale 0.5`, thin LTO and no guided build, 8 s after 5 of warm-up, in turn. The new code is `d26012e1` with idle switches. It also has the day's changes to applying, which do not touch the ports. No answer was wrong.

| 260,000 a second | `b0b17178` | New |
|---|---|---|
| Bounds missed, of 33 | 33, 33, 0 | 0, 5, 0 |
| `stat`, median, ms | 15.9, 8.5, 2.7 | 3.3, 3.5, 3.2 |
| `stat`, slowest 1%, ms | 906, 100, 5.8 | 6.4, 9.1, 6.3 |
| The ports, µs a call | 22.1, 20.5, 17.5 | 16.4, 17.0, 15.6 |
| The metadata nodes' other threads | 23.4, 24.8, 21.4 | 19.6, 20.0, 18.6 |
| Storage nodes | 12.4, 12.5, 11.2 | 11.4, 11.6, 10.7 |
| The load | 51.9, 43.6, 29.9 | 32.7, 34.3, 30.2 |

The old code's first two runs had fallen behind, which makes every call dearer. So only the third pair compares like with like: **the ports gained 11%, for half a millisecond of the median.**

| One run each, new code | Served | Bounds missed | µs a call: ports; load | Idle cores: servers; load |
|---|---|---|---|---|
| 300,000 for 35 s, `--scale 0.3`, with switches flipped | 279,000, and 159 calls failed | 33 | 22.6; 57.0 | 0.3; 0.0 |
| 380,000 | 300,000, and 16 failed | 33 | 21.8; 53.3 | 0.2; 0.0 |
| 220,000 with `--voters 5 --users --hot-file 0.5 --scale 0.2` | all | 13; the slowest 1% of `stat` took 11 ms | 19.1; 38.8 | 1.1; 7.3 |

Five voters, a user's credential and a hot file together show no cliff: their 15 metadata nodes take 53 µs a call. The run at 300,000 was meant to time each change by itself, and was behind throughout, so rounds never gathered and it shows nothing about them.

A lone lookup took 66 and 101 µs in the primary, against 102 and 68, and 95 and 99 elsewhere, against 98 and 95. Those are medians of 1 s, in turn, on eight Xeon cores.

## What stands in the way

**500,000 is missed.** The servers take 45 µs a call where it allows 32, and 29 of those are for writes and bytes.

**And a cluster that has fallen behind stays there.** A call then costs the load 53 to 57 µs in place of 32, and the ports 22 in place of 16, so both are full at a rate that they could otherwise nearly hold.
A reply that says "crowded" leaves the [cached route](a-light-client.md) for the retry loop, and a port that is behind copies each packet into its backlog and shares that among threads. We take those for the causes, but did not profile that state.
It is the next thing to work on: it decides how near to full cores a long run can go.
