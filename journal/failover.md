# Failover under load

## The problem

With a leader killed or paused at 70% of the peak, no call may wait over 1 s, and throughput must be back within 3 s. The worst case is
a write from the north, 100 ms away, whose leader goes just before the answer. `scripts/bench BINARY failover` takes away the node that
leads the coordinator and a third of the shards, and brings it back.

## Where the time goes

The voters stand 300 to 400 ms after the node went, and the election takes a few more. The write had used up to 120 ms before that, and
needs as much again. The rest is lost in finding out. After a `kill`, the forwarding node went from the dead leader to a voter that
pointed back at it, a round trip each time, and the client then paused for a quarter of its wait so far.

Now the forwarder waits until its own replica hears of a new leader, but no longer than it would for a silent node. The pause is an eighth.

| Longest wait in ms, at 90,000 to 98,000 a second on 16 cores of a busy machine | east | west | north |
|---|---|---|---|
| `SIGKILL`, before, two runs | 460, 462 | 598, 672 | 660, 833 |
| `SIGKILL`, after | 401 | 580 | 702 |
| `SIGSTOP`, before, two runs | 553, 457 | 730, 646 | 802, 780 |
| `SIGSTOP`, after | 444 | 673 | 740 |
| `SIGKILL`, after, at 208,000 and 216,000 on a quiet machine | 415, 423 | 593, 605 | 717, 732 |
| `SIGSTOP`, likewise | 465, 424 | 710, 676 | 789, 741 |

The last two rows are 70% of the peak on 16 + 12 cores, with 100,000 files; the others have 50,000.
These are too few runs to prove the gain. No run had an error, or a second below 90% of the rate. When the node came back, after 3 to
15 s, the longest wait was 355 ms: a write from the north that meets a hand-over takes another round trip.

## What we did not do

- **Shorten the 400 ms of silence.** A busy machine stalls a process for a good part of that, and an election costs more than it saves.
- **Stand at once when a connection is refused.** That helps only after a `kill`, and the bound must hold for a pause or a dead machine too.
