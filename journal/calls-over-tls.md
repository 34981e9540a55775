# Calls over TLS

## The problem

Every request of every client, all of Raft and all block traffic cross one layer. It has to carry about a
million small calls a second on a core and gigabytes a second of blocks, stay small with 15,000 idle
connections, and run unchanged in a simulator.

## What was chosen

**The platform carries frames, not bytes.** A simulator that loses or repeats bytes would only ever test
TLS. So framing and TLS are inside the real platform, and all that is worth simulating (queues, pings,
redialing, bounds) is above it.

**A call runs at most once on a connection.** The first draft let a repeated frame run twice, since handlers are
idempotent anyway. That is wrong: the copy can be answered `Busy` while the original takes effect, and the
caller takes `Busy` as proof that nothing happened. The server keeps a window of 128 ids. This was found
by reasoning, not by a test.

**Silence is counted in ping intervals, not in seconds**, so that a process which was itself paused does not
blame its peers. A long frame on a slow link holds up the pings behind it, so its receiver sends signs of
life unasked. At first it did so only within one long frame. But a backlog of short notices, which get no replies, hides
pings just as well, and a learner that was catching up would have been hung up on every two seconds.

**Certificates are valid from 1970 to 9999** unless an expiry is asked for. The promises must hold when a
wall clock jumps, and with any ordinary period a wrong clock locks its machine out. The price is that
a leaked credential stayed valid, until [revocation](revocation.md) came.

**Only one cipher suite, with rustls' own record layer.** Taking the keys out of rustls and decrypting
straight into the payload would save copies, but would put cryptography into this repository. Not tried.

## Measured

`cargo run --release -p tidewater-net --example loopback`: one thread calls, one serves, 80 bytes each way.
The machine was a 32-core VM that was busy with builds, so trust the ratios. One run a column, two for the middle one.

| | first version | writer yields once; P-256 keys | X25519 too |
|---|---|---|---|
| calls/s, 1 deep | 15,300 | 12,300 to 13,600 | 10,600 |
| calls/s, 16 deep | 153,000 | 162,000 to 169,000 | 155,000 |
| calls/s, 512 deep | 210,000 | 1,130,000 to 1,370,000 | 1,460,000 |
| GB/s, payloads of 64 KiB | 1.9 | 2.1 to 2.3 | 2.3 |
| GB/s, payloads of 16 MiB | 2.0 | 1.9 | 1.8 |
| a connection and its first call | 6.5 ms | 2.8 to 2.9 ms | 1.2 ms |
| an idle connection, both ends together | 22 KiB | 22 to 23 KiB | 23 KiB |

A second run of the first version gave 10,100 calls/s at 1 deep, so that row is noise: it is the time to
wake a sleeping virtual core, twice.

## Wrong guesses

- A queue in front of a writer task does not coalesce anything by itself. tokio runs the task that was just
  woken next, so the writer sent each call alone. Yielding once after being woken gave six times the rate.
- Library defaults were assumed to be cheap. Both rcgen's keys and the first key exchange that rustls offers with
  ring were P-384, which a profile showed as a quarter of all time.
- rustls reads 4 KiB at a time (seen in its source), so the socket under it reads ahead, into a buffer that
  exists only while there is traffic.
