# The simulator

    cargo run -p tidewater-simulator -- sweep 0 10000           # lists the seeds that fail
    cargo run -p tidewater-simulator -- show 42 --detail logs   # one seed's trace; `frames` adds every call

## The problem

The promises are about interleavings that real processes meet once in a long while, and never twice. We wanted the
real servers and the real client under thousands of them, each repeatable from one number.

## The world

One tokio runtime on one thread, with paused time. A process is a group of tasks behind `net::Platform`; killing it
aborts them, and pausing it stops polling them. We did not use `turmoil`: our platform carries whole frames, so its
TCP would have needed framing on top, and we wanted to end a process between two things that it does in one poll.
That is the *fuse*: a process dies before its n-th step, a step being a batch sent or received, or the start or end of
work on a disk. The failover tests try every n, and the random kills draw one.

A cut holds frames and delivers them afterwards, and what was sent before a close still arrives, as with TCP. That
is where late prepares and late envelopes come from. Lag is for each pair of machines. Leaders are spread, so shards
lag unevenly, but two shards with one leader lag together.

A seed draws a shape, a few kinds of fault and a mix of calls, leaving out most kinds so that the rest meet. Calls are
drawn against a rough copy of the tree, since on blind paths most of them would be told "not found".

**What a seed means changes with the code.** Any change in timing deals other cards. So a bug that a seed finds gets
a scenario in `tests/simulated/regressions.rs`, and the seed's number is not kept.

## The checkers

They see only recorded calls, and know nothing of the simulator.

* **One timeline.** Every answer has a log time. Replaying the writes in that order must give every answer in every
  region. That is P7, and the atomicity of listings.
* **Linearizability**, by `porcupine-rs`, of all writes and of the primary's reads. A listing is not strictly
  linearizable against a transaction in flight, so here it is one read of each name.
* **Order**: a client's times, and that an answered write is visible in its whole region.
* After the faults: every node catches up, nothing is pending, each region takes a write, and all replicas list the
  same. No call may take a minute, and no task may panic or spin.

The first timeline checker was porcupine too, with log time as its clock. Of the first 152 seeds, 12 timed out after
a minute each: it applies an unknown write as early as it can, and on the way back tries every order of the reads
that share a tide mark. So the timeline has a search of its own, which adds an unknown write only where an answer does
not fit. That search in turn gave up on two seeds, until it learned to count how many entries of a
listing are wrong, and to put off guesses that change nothing.

Porcupine still timed out on three seeds of a sweep of a few thousand. We take the cause to be races between two
writes to one name, whose loser shows only when it is restored much later. It is now given the order of such pairs, and the
places of unknown writes, from the timeline. Those only narrow its search. Both searches fail a seed if they give up.

### The seed that could not be decided

Seed 515503 at `8a001f2` left 26 writes of unknown outcome, and its search ended neither way in 400 s. Three of those writes were
`rm /x`, begun at 3.6, 4.4 and 7.3 s, and at 3.7 s a client found `/x` gone. The timeline goes by log times alone, and chose the third.
No order in real time fits that choice, so the narrow search failed at once, and the full one had 2^26 subsets before it.

We considered forbidding the timeline to place a write before any answer that ended before the write began. But the log times of
two shards need not follow real time, so that would rule out some true timelines. Instead the narrow search now says at which answer it got
stuck, and only the writes that began after that answer are moved behind it. **The history is linearizable**, and is decided in 30 ms.
It is kept in `testing/simulator/tests/histories`. With the outcome of every tenth other write forgotten as well, it took at most 0.3 s.
A history that is *not* linearizable and has that many unknown writes may still use up the 30 s, and fails its seed either way.

### A write that shows late

The timeline's search used to add its guesses in the order of their places. In a history of 2,000 calls, a `chgrp` of unknown outcome first
showed a minute later, when several later writes had been guessed. To get back before those, the search had to go through every combination of
guesses that change nothing, and it gave up. An attempt that is stuck now also tries a guess before those that it has.

## Does it find bugs?

Measured with each planted bug, on seeds from 0:

| Bug | Seeds that failed |
|---|---|
| `TrustStalePath` | 34 of 60 |
| `ReadPastIntent` | 20 of 60 |
| `ForgetOutcomes` | 20 of 60 |
| `ReadWithoutConfirming` | 19 of 60 |
| `VoteWhileUnproven` | 18 of 300 |
| `AcceptLatePrepare` | 6 of 400 |
| `AnswerBeforeFsync` | 0 of 400 at first, then 4 of 300 |
| `MarkPastIntent` | 0 of 60 |

We had guessed that any power cut would show `AnswerBeforeFsync`. But a sync took 1 to 3 ms and a round trip 2 to 4, so
the answer hardly ever won. Seeds now also draw disks of up to 10 and 40 ms. For `VoteWhileUnproven` one fault lines up
the whole story, since chance would have to get four things right. `MarkPastIntent` makes no answer wrong, because each
replica checks for intents itself. It makes reads wait for the primary, and a scenario catches that.

A seed cost 0.43 CPU-seconds on average (80 seeds, optimised, on an overloaded machine), spread thinly over tokio,
allocation and the servers.

## A catch that rested on luck

`MissGrownSubtree` was once caught by seed 252, and after a round of changes to timing by none of the 2,000. The check that it
leaves out is still needed, and still works. Nor had the race gone. With a counter put in for one run of the other bugs' seeds, 81 of 19,372
decisions to break paths found that the subtree had outgrown its shards (each replica counted). But a wrong answer takes more: a client must learn
a path to the newcomer within those few milliseconds, and use it again after the move. We did not bisect, since any change deals other cards.

So a scenario took that test's place. `subtrees.rs` cuts off one voting shard, has a directory made or moved below meanwhile, and has a client
list it before and after. It does so for a move and a `chmod`, with one region and with two, where the intent is postdated. All 64 runs pass, and
with the bug all 64 must fail. `check_and_catch` demands both, so a scenario that stops forcing its race says so.

Then we ran the other bugs' seeds from 0, each until its first catch. Seeds run side by side, so a slightly lower one may catch it too.

| Bug | First caught by seed | Scenario that must catch it on every seed |
|---|---|---|
| `AcceptLatePrepare` | 347 | `leftovers.rs` |
| `VoteWhileUnproven` | 115 | the old disks in `disks.rs` |
| `AnswerBeforeFsync` | 49 | |
| `MissSubdirectories` | 9 | |
| `ReadPastPostdatedIntent` | 8 | |
| `TrustStalePath` | 6 | |
| `ReadPastIntent`, `ReadWithoutConfirming` | 4 | |
| `ForgetDecisions`, `ForgetOutcomes`, `SkipSweep` | 0 | |

A bug that fewer than about one seed in 200 catches gets a scenario beside its seeds. One first catch is only a rough measure of that, so
`VoteWhileUnproven` has one too.

Our first scenario for `AcceptLatePrepare` missed it. The late prepare was taken, but the deposed leader came back, took over again, and
swept its own intent away. So the scenario reads the name before that leader returns.

### Random seeds catch it again

The race needs two transactions on one subtree within a few milliseconds, and then a client that returns to a path which no longer exists.
Our clients think between calls, and draw calls that are likely to succeed, so the workload avoided both. Half of the seeds now end with
twelve *bursts*: six clients make, move or remove directories at the same instant, and each then lists the path that it named.
With the bug planted, 24 of seeds 0 to 299 fail, where none of 2,000 had. The scenario stays.

## Is a seed the same on a busy machine?

A few seeds had each failed once, on builds in the middle of a merge, so we asked. We ran 95 seeds of all four families twice each, in separate processes, eight at a time on six busy cores, with every frame in the trace. Each gave the same trace both times.
By reading, one thing depends on the machine: porcupine's search gives up after 30 s of wall time. The longest of 380 searches took 1.6 s, on a machine with several times more work than cores. A failure for that reason says "no order was found". Any other failure repeats with the same code, and may vanish with any change to it.

## What it does not see

The real log and store, sockets, TLS and the mount. Threads. Bandwidth and full socket buffers. Monotonic clocks that
run at different rates. Paths through symbolic links, and restoring a directory: each takes several steps.
