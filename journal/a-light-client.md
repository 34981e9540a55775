# A lighter client

## The problem

A call of the main job cost the load generator 30 to 37 µs, and a bare client with a socket of its own costs about 5. So 16 cores of load could not offer 500,000 calls a second with time to spare, whatever the servers did.
The aim was 12 µs, in the library that users call. **It is missed.** [The earlier entry](client-fast-path.md) had left two things to try: smaller futures, and a first attempt that does not go through the nested state of `Walk` and `Retry`.

On a quiet machine of 32 AMD EPYC cores, with 40,000 clients, thin LTO, `--scale 0.1`, and 8 s after 4 of warm-up, in turn:

| The load, µs a call | `f1cd14a7` | `3c5b6eac` |
|---|---|---|
| 160,000 a second, which held in every run | 39.5, 38.4, 39.8 | 35.6, 35.8, 32.7 |
| 500,000 offered, one run | | 45.9 for each of the 352,000 that were served |

**So the gain is a tenth, and 16 cores are not shown to offer 500,000.** In that run 940 calls outlasted their timeout of 3 s, no answer was wrong, and neither the servers nor the load had idle time. It was not profiled, and we do not know which fell behind first.
Three things count against the load there. So short a run has tens of thousands of first handshakes with storage nodes. A reply that is late or says "crowded" pays for the short way and then for the long one. And two processes share each core.
A small run supports the second: with four cores for the servers and 120,000 a second offered, 69,000 were served, at 37 µs of the load for each, and the retry loop led the client's part of the profile. Other work took 2 of its 8 cores.
When only the load is short of time, a call gets cheaper (see below). So the next thing to try is to keep a crowded node's replies on the short way.

The other figures here are from 8 cores of a 32-core Xeon virtual machine whose other cores were compiling, with no LTO: `scripts/bench-crowd --scale 0.03`, 3,000 clients at 40,000 a second, the load on two cores, 8 s, one run each.
**One binary took 27.6 µs and, two minutes later, 20.0.** So only runs that followed each other are compared, and a difference of a tenth may be noise.

## The limit

One profile with stacks, after the first change below, in the run that took 20 µs:

| | µs a call |
|---|---|
| The kernel, for one datagram each way: `send` 2.9, `recv` 0.8, `epoll_wait` 0.5. On loopback `send` includes the server's half of the stack | 4.2 |
| TLS connections, most of it each client's first handshake with a storage node | 3.5 |
| The rest of `stat` and `open`: library, ciphers, and the benchmark's picking and checking | 7.5 |
| The rest of listings | 0.8 |
| The rest of writes and of reading bytes | 0.4 |
| The generator's loop, its histograms, and tokio's scheduler | 2.4 |

The kernel, the ciphers (about 0.7) and the writes' own packets are the floor, so about 6 µs in that run. The handshakes end once each client has made its own.

## What was changed

| | Load, µs a call: `f1cd14a7`; changed | |
|---|---|---|
| **A cached route** (`route_cache.rs`, `9aa1ef11`) | 30.1; 27.6 | The retry loop leaves its channel and the node's last news in a cache whenever all has gone well. A read that uses it arms one timer, not two, and touches no link. If its reply is late or has other news, the loop takes the open call over |
| And **a lookup before the walk** (`5546e3b9`), with the hedges | 31.7; 27.3 | A lookup that finds a file or no entry ends three futures deep, not nine. Rare branches are built and polled `out_of_line`. A plain path is copied in one piece. A read that needed the path cache sends 2 more through it, not 16 |

By symbol, in that second pair of runs (sampled time, which was 33.4 and 27.2 µs in all):

| µs | Before | After |
|---|---|---|
| `memmove`, mostly of futures | 2.8 | 1.4 |
| The client's own functions | 4.2 | 2.9 |
| The link | 1.1 | 0.5 |
| The path cache | 0.8 | 0.2 |
| tokio's timers | 0.6 | 0.3 |
| The kernel | 8.9 | 7.7 |

The kernel's work has not changed, so its row shows the noise. The parts of the second change were not measured apart.

Neither change has a rule of its own. Each only recognises the case in which the general code would do nothing more, and hands over anything else with its request still open or its reply unread. So no case costs another request.

## Wrong guesses

- **That tokio's timers took 4 µs**, as a profile with frame pointers had said, and that a thread needed one queue of deadlines. Here two timers took 0.6 µs and one takes 0.3, so no such queue was built.
- **That the retry loop and the link were most of the library's cost.** Going round both saved about 2.5 µs of 30.
- **That `Box::pin` takes a rare branch out of the way.** It shrinks the future. But the compiler still builds the boxed future in its caller's stack frame, and may inline its `poll` there. `Job::call` and `Walk::reach` each spent 0.6 µs in themselves.
  After the change `reach` is off the common path. `Job::call` still takes 0.6, so its frame was not the cause there.

## What stands in the way

**The profile is flat, and everything in it is several times slower than when it runs hot.** No function of ours is above 0.6 µs. Drawing one Zipf number takes 0.2 µs, and sealing and opening two short packets 0.9.
A process wakes once a millisecond for 15 to 20 calls, and we take it that it finds code and branch history cold each time, as [on the servers](where-the-crowds-time-goes.md). The cost falls as the rate rises:

| One core of load, 2,500 clients, `--connected` | 31,000 a second | Full |
|---|---|---|
| Two processes, as the script runs them | 24.0 µs | 18.0 µs, at 55,600 a second |
| One process | 21.7 µs | 16.3 µs, at 61,000 a second |

One process failed 38 and 102 calls in those runs, and two failed none. We take that for its limit of 20,000 descriptors, which is why the script runs two, but did not confirm it.

Not tried: `io_uring` would batch the system calls of thousands of sockets, but only the generator has those. A guided build suits cold code, and is measured with the packages.

## A cold start

5,000 clients that connect within a second, at 50,000 calls a second with the load on two cores, were served 120, 33,000, 84,000 and 58,000 calls in seconds 0 to 3. None failed, and the longest waited 1.5 s. The load's cores were the limit.
In two seconds of it the curves and the rest of TLS took the load 216 µs for each client and the servers 275, of 800 and 1,570 in all. **Nothing was changed for it** but that calls are cheaper, so [that entry's](cold-start.md) list stands.
For the first 10 s or so a few writes from afar take up to 340 ms, as they did at `f1cd14a7`. The cause was not found.
