# Small reads by datagram

**Verdict.** To be ported with changes, and kept only if it wins. It has no window against replays, never rotates its key, believes unsealed refusals, and has no budget for each user. With it a call still cost the servers 86 to 122 µs, since it changed the transport and kept the handlers.

What follows describes commit `c15dc10`, not today's code.

## The problem

40,000 clients that each make a dozen calls a second share no packets. Over TLS each call finds its own socket, task and cipher state cold, wakes a thread, and is followed by an
acknowledgement. A node also needs a connection to each of its clients, and a process may have 20,000 files.

We were told that a bare server needs 8 to 14 µs for such a request over epoll, and 5 to 11 over UDP. We measured some 40 for ours, on a busy machine.

## How it works

A TLS handshake with a metadata node ends with a *ticket* (RFC 5077): a session key and the client's credential, sealed under a key that only that process has. A lookup, a listing or a `Hello`
then goes in one UDP packet with its ticket, and the node keeps nothing of the client. A thread for each port takes calls in batches, and runs their handlers with no task or timer.
A port that has 200 clients looks at its socket once a millisecond, as a network card moderates its interrupts.

Everything else goes over the connection: writes, replies beyond 36 KiB, a read that overlaps another of the same client, and all reads while datagrams go unanswered.
`net/datagram` has the caller's end, `net/server/port.rs` the server's, and `net/tls/tickets` the cryptography.

| Not taken | Why |
|---|---|
| QUIC | It keeps state for each client and acknowledges each packet, which are the costs to be removed. Reasoned, not built. |
| One ticket for all nodes | The nodes would have to share and rotate a secret. One handshake with each node is cheap enough. |
| Writes by datagram | "Refused" must mean that nothing was applied. One copy of a repeated datagram could be refused and the other applied. |
| IP fragments for long replies | Under loss the kernel's room for reassembly fills, and then it drops them all. We cut replies into packets of 1,200 bytes. |

## Measured

A quiet virtual machine of 32 cores (AMD EPYC), the main job from 40,000 clients, servers on 16 cores, thin LTO. **One run each**, of 10 s after 20, at 170,000 a second on 300,000 files.
The variants were switches in a scratch build, in which a client could have eight datagrams open. A *nap* makes a runtime's thread sleep out the rest of a tick before it waits for its sockets.

| | Served | `stat` in the primary: median, slowest 1%, ms | µs of metadata nodes | µs of the load | Idle server cores |
|---|---|---|---|---|---|
| TCP (the host was busy in this run) | 142,000 | 1,274, 3,168 | 71 | 95 | 0.5 |
| TCP, naps of 0.3 ms | 165,000 | 360, 2,894 | 69 | 79 | 0.5 |
| TCP, naps of 1 ms, in the load too | 169,000 | 55, 2,691 | 66 | 74 | 0.8 |
| Datagrams, two ports, a tick of 0.5 ms | 170,000 | 4.1, 13.0 | 65 | 67 | 1.2 |
| Datagrams, one port, tick and naps of 0.5 ms | 170,000 | 5.8, 31.6 | 59 | 67 | 1.9 |
| Datagrams, one port, tick and naps of 1 ms, in the load too | 170,000 | 5.7, 11.5 | 52 | 58 | 3.0 |

We took the last, without the naps in the node's other threads, which each step of a write would pay for. That exact mix was not among the runs.
The load generator naps too, so that a server does not pay for waking it; its waits include that.

The price: in a crowd a read waits half a millisecond for the tick, and in the primary a whole one more for its confirmation. A lost packet costs 300 ms.

## Wrong guesses

- **That the transport was most of a read's cost.** Datagrams alone, on the node's shared threads, gave 88 µs an operation against 96 at 120,000 a second (medians of three), and collapsed at 300,000.
  Of a read's 30 µs, 9 were the `sendmsg` that wakes the client on loopback, and 11 were the lookup itself with cold caches. The gain comes with batches.
- **That it had lost.** On a busy machine with 9,000 clients it saved a tenth, and nothing when saturated, and we were about to remove it. Other work had kept every core awake, and so hidden the cost of waking.
- **That a lost datagram should be repeated soon.** A repeat after 40 ms fed every overload: in the simulator a leader's death at 70% of the peak failed 2,000 calls. Backing off as TCP does was not enough,
  since a quiet client learns one call at a time. The wait must outlast the queue that shedding allows.
- **That a client could have eight datagrams open.** In the simulator a flood then served 89% of the peak, and a leader's death failed calls in 3 seeds of 24. With one it is 91%, and none.
  Connections alone serve 94% there, since it charges both alike. The retry budget, the first pause and the answers in a turn were tried too, and none mended both.
- **That tokio's `UdpSocket` would do.** It watches for room to write as well, so by the kernel's source each packet sent is an event. We watch for reading alone; the gain was not measured apart.
