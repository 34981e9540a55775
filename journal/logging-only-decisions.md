# The coordinator logs only its decisions

## The problem

`move` and `mkdir` ran at about 11,000 a second, at 50 ms a call and with no core full ([baseline](baseline.md)). Each
transaction logged a *begin* of its own, and every replica of the coordinator queued it, worked out its locks, and wrote its
row again in each phase. A client waited for three log rounds in a row: begin, prepare, decide.

## Options

- **Log begin before the prepares.** A new leader finds every transaction in the log, and drives it on. It is on main as far as
  commit `d5ea7fb`.
- **Log begin alongside the prepares.** Two rounds. But a shard can then hold an intent whose begin was never committed, so a
  new leader must be able to clear intents that it has no record of. Once it can, the begin has no use: a client whose
  leader dies asks again anyway. So we built this option **with no begin at all** (`282715d`).

## How an intent without a record is cleared

A leader's first entry begins its *reign*, which is named by that entry's index. A transaction's id is a reign and a number.

1. Decisions of an earlier reign that are logged after that entry do nothing. So the transactions that are in the state when it
   is applied are all that those reigns will ever have decided.
2. The new leader settles those. When a shard has confirmed its share, its next batch says *sweep*, and it drops whatever
   intents of earlier reigns are left. A shard with no share is swept in the first round. No shard waits for another.
3. Batches are numbered within a reign, and a shard takes prepares only from the latest that it has had. A settle or a sweep is
   always in a later batch than the prepare that it ends, so a late prepare is refused. This one number took the place of a floor
   and a row for each settled transaction, and it lets several batches to one shard be under way.

No clock is involved. The price is two log rounds after each election, and one entry in each shard.

A request can now pass the horizon before its decision. It is then answered "expired" and not run, so a deposed leader may
answer repeats from its own state without logging anything.

## Measured

Five voters on 13 cores and the load on 3, beside other people's builds. The same binary differs by 25% between runs, so only
runs that took turns are compared. To compare the idea alone, "begin first" here is the new code with a patch, which was not
kept, that logs begins in batches and stores a row for each. Medians are in ms.

| | begin first | decisions only |
|---|---|---|
| `move-hot`, 16 in flight | 5,308 and 5,177/s, median 2.9 | 6,748 and 6,995/s, median 2.3 and 2.2 |
| the same on a disk | 3,131/s, median 4.6 | 4,119/s, median 3.5 |
| `move`, 512 in flight | 26,190 and 26,159/s | 35,307 and 32,400/s |
| the same on a disk | 23,157/s | 25,561/s |
| `main.toml` at 60,000/s, scale 0.02: a move in the primary, median and slowest 1% | 3.5 and 6.6 | 2.9 and 5.8; 2.8 and 4.8 |
| the same, a move from the west | 80.4 and 87.2 | 79.1 and 86.7; 78.8 and 86.0 |

The whole change, one run each. The second binary also has some minutes of other work on the log and the store.

| | `d5ea7fb` | `282715d` |
|---|---|---|
| `move` | 12,925/s at 574 µs of CPU | 40,612/s at 254 |
| `mkdir` | 10,064/s at 709 | 29,652/s at 352 |
| `move-hot`, 16 in flight | 3,986/s | 5,345/s |

`tidewater-fault-runner failovers` killed 10 leaders, 7 of them the coordinator's, under 5,000 moves a second. Every move was
answered, each file ended in one directory, and no intent was left. The simulator catches three planted bugs in this:
`ForgetDecisions`, `SkipSweep` and `AcceptLatePrepare`.

## Waves

All steps for the shards of one node travel in one call. We tried limits of 1, 2 and 4 calls under way to a node, three times.

| Limit | µs of CPU for a `move` | for a `mkdir` | median of `move-hot` at 16 in flight, once |
|---|---|---|---|
| 1 | 298, 295, 304 | 352, 329, 346 | 2.7 |
| 2 | 414, 281, 354 | 381, 350, 412 | 3.4 |
| 4 | 380, 344, 421 | 434, 407, 397 | 2.4 |

One is the cheapest under load, since each shard's entry holds more, and four seems the quickest without. The row for two is
mostly noise. So up to four go out at once, unless 64 steps are under way. Beyond that one leaves every 2 ms (see below).

## Where that leaves us

`scripts/bench` on a quiet machine, at `c88cd65`: 16 cores for the servers, tmpfs, runs of 3 seconds. The two columns took turns.

| Per second | 2 threads a node, the default | 4 threads | target |
|---|---|---|---|
| `move` | 37,338, 34,068, 32,028 | 33,229, 37,670, 37,511 | 35,000 |
| `mkdir` | 33,425, 34,504, 33,201 | 33,592, 34,905, 33,555 | 35,000 |
| `move-hot` | 31,324, 31,897, 28,511 | 25,994, 27,437, 27,349 | 20,000 |

So `move` is about at its target, and `mkdir` 5% short. Only 10 or 11 cores are busy.
The limit of 64 steps was reasoned, and not compared with others on that machine. With one thread a node, on the
busy machine, `move` and `mkdir` made only 20,000 to 28,000.

## Where a move waits

On [real machines](measurements/scaling.md) a move took three to six times as long as a `remove`. We timed each stage, with patches that were not kept. Means in ms, one run each.
The first column is the [set-up with delayed frames](tide-mark.md), where a round trip is 6 ms and a `remove` took 12.6.

| | 940 a second, 6 ms apart | `move`, 512 in flight | `move-hot`, 16 in flight |
|---|---|---|---|
| a prepare waits for its wave | 1.5 | 2.9 | 0.2 |
| a wave, there and back | 11.8 | 4.1 | 1.2 |
| from the start to the last vote | 14.3 | 8.6 | 1.6 |
| the votes wait for a command | 1.9 | 1.6 | 0.1 |
| the decision is logged and applied | 6.7 | 4.9 | 0.8 |
| the whole handler | 23.1 | 15.9 | 2.6 |

No prepare was ever refused for a conflict or for being overtaken, which we had suspected. There is no one queue. A move is four round trips to the two of a `remove`, and it waits for the
slower of two shards. Three things came on top of that:

- **Fixed windows.** With at most four waves and two commands under way, the wait for a place grew with the round trip. Now one also leaves every 2 ms (`metadata/src/window.rs`).
  The two waits fell from 1.5 and 1.9 ms to 0.8 and 0.3, for 1,780 waves a second in place of 1,380.
- **A client that has not cached the target.** Among thousands of clients that is nearly every move. It looked the directory up at its parent's shard, which takes two round trips
  in the primary, and now asks the coordinator, which takes one. With 600 clients the median move went from 41 and 40 ms to 34 and 35, and its slowest 1% from 64 and 58 to 47 and 52.
- **The leader waited for its own state.** It read that to start a transaction while a batch of decisions was being applied, which blocked one of its two threads for a seventh of the time.
  Now requests wait, and the thread does not. `move` went from 29,600 and 28,600 a second to 31,900 and 33,200, on 14 cores of a busy machine.

Wider windows, and a batch of its own for the coordinator's entries, made no difference that showed through the noise.

The rest of `move-hot` is two log rounds of 0.7 ms. In each, a turn of the driver takes 0.03 and the write 0.06, so most of it passes between threads and processes.
Under `move` the profile is flat: two fifths of the busy time is applying, on five replicas, and no function has more than a sixteenth.

## Two checks that speed had cost

A transaction that is stuck before its decision is now in no state, so the tests' count of unsettled ones could not see it. They and the
fuzzer also ask that the driver be idle. And a shard had stopped looking whether a new directory's id is in use, which was 8% of a `mkdir`. It looks
again in builds with debug assertions, which the simulator's tests are. A release still trusts the coordinator.

## Not built

- **A mkdir with no prepare on the new directory's shard.** The parent's intent could hold the tide mark until that shard has
  made the directory. That is three entries for four, but the client could not be answered before it, and the intent would last
  a round longer.
- **A file move decided by its target's shard,** with no coordinator. It also takes two rounds, and would need its own answers to
  deadlock and recovery. In the profile of `282715d` at 40,000 moves a second, applying the coordinator's log took a fifth of a core on
  each replica, so the coordinator is not yet the ceiling.
