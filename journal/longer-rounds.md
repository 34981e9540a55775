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
