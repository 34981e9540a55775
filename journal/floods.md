# Floods: keeping the excess in the clients

[docs/running/overload.md](../docs/running/overload.md) has the rules. [overload.md](overload.md) and [shelved/shedding.md](shelved/shedding.md) are the earlier attempts.

## The problem

40,000 clients offered 300,000 calls a second to a cluster that serves 200,000 with cores to spare. It served 162,000, with 1.92 requests a call and **almost no writes**. A profile showed two causes.

- Reads had moved to TLS, after [one late pong](bugs/1540-mounts-stay-on-tls.md). There they cost several times as much, on the threads that consensus needs: tokio's share rose from 23 µs a call to 53.
- Nothing bounded the writes but a budget of 65,536 calls. By our reading of the code, each then waited longer than its request may live, was logged as too late, and was made anew.

## The roofline

Receiving, opening and answering a packet takes about 8 µs, and a lookup 14 in all. A node that turned away two calls in three would so serve under half of its peak. The excess must not reach it.

With at most one packet under way for each client, the crowd is a closed loop: calls arrive as fast as they are served. And calls that wait in a client share its next packet, so they get cheaper as the queue grows.
That needs no controller, where the shelved design tuned one. It also lets the port read its whole socket into a line for each user, since nearly all that it reads will be served.

Deferring after 50 ms is then mainly a sign of life. Return times are booked 200 µs apart, so deferring costs at most 4% of a core up to 10,000 clients a node.

Writes are admitted at their first node by Little's law (`metadata/src/gate.rs`). They wait in the client and not in a line at the node, because a call that is open on a connection is pinged five times a second.

## On real processes

`scripts/bench-crowd` with 3,000 clients, 21 servers on three cores, 10,000 calls a second and six times that for 7 s, and a timeout of 5 s. **One run each of an unoptimized build, beside a load average of over 100.**
The flood was only a little above what the cores could serve, and at this size the old code does not collapse for good either.

| | Before | Now | Now, with the port's threads at nice 5 |
|---|---|---|---|
| Served in the flood, a second | 50,900 | 52,800 | 44,300 |
| Requests a call | 1.55 | 1.20 | 1.22 |
| Reads that ran out of time | 7,221 | 891 | 3,625 |
| Writes left unknown; refused | 4,520; 149 | 1,842; **1,331** | 803; 598 |
| Seconds after the flood until the slowest 1% is under 256 ms | 6 | 4 | 3 |

A lower priority helps writes and hurts reads, and was not kept. Here it also makes one node's port yield to twenty other servers, which it would not on a machine of its own.

That run showed two more faults, which were mended but not measured again. A quarter of the primary's reads went to handlers, and we found that time in the backlog counted against the wait for a confirmation.
And a quiet client knows of no slow write, so it sent each again after 1.25 s. It now goes by what its reads are told.

7,500 clients that started in one second, on the same three cores, had no call fail, but took 10 s to get back to normal. Outside the primary each shakes hands with all three nodes first. Nothing was changed for that.

## On links that are short of packets

`simulated/overload.rs`, with switches from the commit "Experiment: a switch for each of the client's rules against overload". Each figure is the percentage served over a whole run with a leader's death, by seed.
Before, the heavier case took 30 to 40 s to recover. Now its worst second served 95% on the first seed.

| Without | 1,000 clients, 1,500 a second | 4,000 clients, 1,200 a second |
|---|---|---|
| nothing | 93, 90, 93, 95 | 100, 100, 100, 100 |
| leaving early for a standby or a successor (an earlier build, which had 77, 83 and 99, 99 with it) | 86, 77 | **48, 53** |
| backing off from the whole set | **23** | 100 |
| any allowance for lag | 94 | **48** |
| a pause of four times the lag | 92 | **75** |
| gaps between a connection's packets | 93 | **62** |
| putting off the greeting after a slow read | **81** | **53** |
| a slow read excusing a silence | 98, 89, 90, 94, 90 | 100, **62**, 100, 100, **35** |
| avoiding dials while backing off | 93, 89, 93, 95, 90 | 100, 100, 100, 100, **38** |
| both of the last two | 98, 89, 89, 94 | 100, **47**, 100, 100 |
| a second ping after a stall | 94 | 100 |
| a ping for a late datagram | 92 | 99 |

So only one old rule went, the flight to TLS. The last two rows are there for a dead node, not for a crowd. The rule about dials failed only on a fifth seed, which the first row did not run, so it may be needless.
The heavier case either holds or collapses, and one seed says little: we removed two rules on the word of the first, and put them back.

That was before elections became faster. With those the heavier case failed in CI, and on two seeds of five it never recovered. By our reading, each slow read was pinged, repeated twice, and then taken for blocked.
A late pong now counts as word that the node is busy. All of seven seeds then recover, one only to 92%, but **four still collapse first**. In the one that we looked at, nothing is served for 8 s, from 7 s after the dead node's *return*.
We suspect its former clients, who all dial it within a few seconds. Spreading those out is the next thing to try. On the next build the same seed collapsed 29 s after the return, and recovered only just in time, so the load is near the edge even with no fault.

We take the standby for the main gain. A client with a ticket for a second node fails over with one packet, where a dial, a greeting and a ticket took eight.

## What failed, and wrong guesses

- **Admitting writes for a wait of 200 ms, with at least 64 open.** Writes are several times cheaper in large batches, so a tight limit lowers the rate, and the rate lowers the limit. A bulk load had most of its writes from afar deferred. It is now 600 ms and 128.
- **A deferred probe waited for ever**, since only a channel that is open had a task to send it again. Three benchmarks hung, and we blamed the limit on writes first.
- **Deferring all that had expired in one round.** A light user then waited 28 ms behind it, in `simulated/floods.rs`. A deferral now counts toward a round's work.
- **Spacing returns by packets only.** Full packets came back faster than they could be served: 24,490 deferrals for 20,000 calls.
- **That three times the slowest read would be a safer limit on silence.** The heavier case fell to 41%.
- **Asking for a leader's successor only after twice the slowest write.** One write of 125 ms, seconds earlier, made a failover take 262 ms.
- **Leaving any attempt early.** With a slow disk, a listing took 200 to 280 ms. Each attempt was dropped at 120 ms for a standby that routing then passed over, and one seed's client made no progress for 110 s.
  Only a first attempt is left early now, and its answer is still taken.

## Left

- Three times the peak, and the whole crowd, were not run. Fair shares are shown only in the simulator: in the one run on real processes, other work took over half of the cores, and the light user waited for seconds.
- Held calls go oldest first, so what is served in a long flood is not prompt. Newest first would starve a mount's blocked callers.
- A deferred read stays with its node, even if another has room.
- Reads over TLS are not shared out by user, and consensus has no priority over clients' connections.
- The client has one detector, but its links still measure lag for themselves, and only early repeats have a budget.
