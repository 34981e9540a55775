# Receipts: a crowded port keeps its packets

This follows [silence.md](silence.md). A flood of reads no longer collapses. **Its first three seconds still miss the aim of 80%, and a flood of writes still fails calls**, so [2306](bugs/2306-load-alone-got-writes-refused.md) stays open.

## The problem

With 40,000 clients, three times the capacity for 10 s failed 400,000 calls, or about 1,000 with a patient client. By reading:

- A port deferred every packet that had waited 50 ms. Once it was that far behind, it served none.
- A narrow window opened again after 250 ms, and each client made 5.6 calls a second. So the window held back next to nothing.
- Deferred packets came back within 2 s, which was faster than they could be served. Each return was a lottery, and some clients lost it for 30 s.
- Each waiting read looked for a hedge about 28 times. The load took 370 to 640 µs a call, and a starved client finds every node silent.

## The limit

By our estimate a packet costs a port about 9 µs to take in and answer, and a call 5 µs more. With one packet under way for each client, 4,400 clients are a queue of 0.4 s at one call a packet, and of 3.7 s at twelve. No work is wasted, and the calls get cheaper as the queue grows. All that is missing is a way to tell the client that its node lives.

## The design

| | |
|---|---|
| A packet that joins a line is always served | In order, so there is no lottery. The measuring of the port's pace is gone |
| From a wait of 200 ms on, its caller gets a *receipt* at once | It allows twice the wait of the line's first packet and 500 ms, up to 4 s. Until then the client sends nothing, pings nobody and sets no timer. Then it repeats the call, and gets another |
| A call is not queued twice | The port knows the range of ids of each queued packet |
| A receipt counts as a call of the round | A round serves at least 16 calls |
| A narrow window stays closed for 1 s | |
| A client holds back calls that would time out in the queue | Otherwise the oldest go first, and in a long flood all die there |
| A thread holds at most 1,024 calls for its peers | The rest wait in the lines, where users take turns |
| Writes pass the lines | They have their own gate |
| Clients of 0.3.0 have lines of their own, and are deferred when they come | A ticket says whether its holder knows receipts |

A receipt needs a backlog of 32 packets, so that a pause is not taken for a queue. A tester found that by reading, and that reads which wait for a disk must not count among the 1,024.

**Not chosen: an appointment in each answer.** It keeps the queue short and wastes no packet either. But when the flood ends, clients sit out pauses of seconds beside an idle port.

## With 40,000 clients

225,000 calls a second for 10 s over 37,500, on four of 32 EPYC cores, with no LTO and a twentieth of the tree. **Each row is one run**, and several differ in more than one thing. No answer was wrong.

| | Failed | Requests a call | Thousands served in the flood's first seconds | Mean until the backlog is gone | The load, µs a call |
|---|---|---|---|---|---|
| Receipts at 50 ms, a window of 250 ms, a free hedge at 120 ms; the host took cores | 10,979 | 1.43 | 21, 8, 9, 8, 13, 41 | 91 | 132 |
| The same with no free hedge; the host took cores | 41,477 | 1.30 | 18, 9, 9, 10, 28, 52 | 88 | 141 |
| Receipts at 300 ms, a window of 1 s, no free hedge | **0** | 1.09 | 33, 27, 38, 69, 138, 163 | 139 | 77 |
| At most 64 receipts a round and none for the rest; a free hedge | 558 | 1.90 | 24, 19, 22, 30, 41, 63 | 115 | 143 |
| The same with receipts at 300 ms | 1,945 | 1.90 | 24, 18, 16, 20, 29, 51 | 126 | 151 |
| At most 64 receipts at 50 ms, no free hedge, and a burst of 128 writes | 0 | 1.63 | 32, 42, 59, 101, 109, 128 | 133 | 103 |
| **As it is now** | **0** | 1.21 | 22, 9, 19, 68, 102, 124 | 118 | 100 |
| Receipts at 50 ms, and a burst of 128 writes | 0 | 1.15 | 22, 10, 38, 108, 105, 138 | 123 | 91 |
| Rounds that serve 96 calls beside 96 receipts, and that burst | 0 | 1.65 | 34, 42, 32, 46, 53, 55 | 133 | 118 |

The switches are in the commits whose subjects begin with "Experiment: switches".

## What failed, and wrong guesses

- **To serve first at the onset.** We expected that answering would be the cheapest way to shed. Both rows that do so have a better second second, and are worse for the next five: a caller who hears nothing for a second goes to another node too. Telling everybody takes about two seconds of the ports' share of the cores.
- **A receipt that opened the window when it ran out.** At the onset the first packet's wait is far below the last one's. Each receipt that ran out let two more packets in. In the simulator the node then served 10%, and 23,452 of 33,000 calls failed.
- **A free hedge after 120 ms of silence at the port.** It keeps a quiet client's failover quick, and has a crowd send its first calls twice.
- **Pauses of up to 16 s for deferred writes**, in place of 4 s: 14,016 failed, against 7,958.

## What it costs

- A client leaves a silent node after about a second. At 147,000 calls a second, lookups waited at most 72 ms for a killed or paused node, since they hedge. Writes waited 318 ms for a killed voter and 1,324 for a paused one, against 276 and 449 before.
- **For a voter that runs a tenth of the time, a lookup waited up to 1,415 ms and a write 1,870**, which misses the bound of 1.5 s. No call failed.
- In a flood, a node's death is noticed only once its receipts have run out.
- In the simulator, a flood that outlasts its callers' timeout of 3 s is served at 61% of the capacity, and at 34% where receipts were missing.

## What stands in the way

- **The onset.** The ports get 1.1 of the four cores, and every client's first two or three packets hold one call each.
- **Writes.** Four cores serve 16,000 calls a second with ten times the writes, of which 2,080 are writes. In the flood the reads take the cores, so some 60,000 writes are left at its end. They are then served at 1,800 a second, beside 6,000 to 8,000 deferrals, and the last wait longer than their 30 s. 7,958 failed, 40 of them as unknown.
- **Another user's flood** failed no call of the light user, whose median `stat` took 110 to 190 ms. But `status` named a node as down.
- **Leaders still change.** A third of the groups did in both runs of another user's flood, and in two of nine floods of reads, among them the row "As it is now". So did 42 in one of two floods of writes. The cause is not known. Our guess is that a node whose queue is twice its peers' passes for [an outlier](outliers.md), since waits now run to seconds. To cap the mean that nodes compare at 100 ms is left to try.

**Not run:** any of this in turn with b8b6e82a, the main job at its peak, `check` after a flood, a crowd of 0.3.0's clients, the rows `bytes`, `starved`, `cold`, `cut` and `set-down`, and a flood under a limit on memory.
