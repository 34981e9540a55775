# Auditing the fast paths

Since `f1cd14a7`, reads go by a flat index and in held batches, writes by datagram, learners apply before they sync, and seals need no sync. Somebody who wrote none of it ran the audit, read the code, and wrote scenarios where the mechanisms meet.

## The audit did not reach the write port

A node invites writes by datagram once eight clients write within 50 ms. The benchmark in the background makes 13 writes a second, over nine nodes or more. So every earlier run would have passed with any bug in that port.

| Option | |
|---|---|
| Raise the benchmark's rate | Writes are 1.3% of its mix, so it would take over 100,000 calls a second |
| One crowd that writes in all regions, all the time | No client would write over its connection during a fault any more |
| **Two crowds that visit a region for 30 s each** | Half of their calls are writes. Both ways are tested, and the changes between them |

While a crowd stays, the audit's own mounts and Pythons are invited too. A run now counts the writes that came by datagram during faults, and cannot tell if there were none.

## Checking `watch`

To compare a watcher with `ls --at` needs a cursor's time as a date, and both would rest on the same history. So one writer at a time takes a directory through listings that the audit knows.
Each batch must be the exact difference between two of those, in order, and no later than the writes that had begun. Two of a round's five watchers are killed after each batch, and go on in any region. Three planted violations are caught.

## The runs

Each was `--duration 4m`, on a new random seed, once, on 24 cores that builds and the whole test suite used too.

| Seed | Commit | Shape, finale | Calls recorded, and checked by benchmarks | Writes by datagram in faults | Verdict |
|---|---|---|---|---|---|
| 948541 | `dc90bfaa` | two sets, small logs; all clocks wrong | 101,242 and 607,498 | 115,073 | **Held.** That commit has no held batches, early learners or ceiling yet |
| 689446 | `d3637114` | two sets | | | **Could not tell**, at its first fault: [4511](bugs/4511-a-session-ticket-ended-the-connection.md), a real bug. It was not run again |
| 348642 | `d3637114` | short retention; narrowed to 13 faults of metadata nodes and the moves, with no finale | 87,051 and 466,841 | 94,971 | **R2 reported broken**, for one mount. All else held |
| 783235 | `f6b5b7da` | plain, small logs; a retired region | 114,109 and 467,941 | 62,390 | **P1 reported broken**, in one round. All else held. With the judge mended, the same record passes |

The last seed was drawn among those that replace a metadata node, and it also puts the proxy of 4511 in the way. All binaries had debug assertions, so each hit of the index was compared with the rules.
No metric counts those hits, held batches or hedges. A profile of the nodes in the third run had samples in a hit's comparison, in `serve_held`, in the write port and in the ceiling. That reads were hedged was not shown.

### R2: a mount seemed to stay on TLS

The check adds up the metrics of a region's nodes around 100 reads. `replace-metadata` had added a node there with no port for metrics, so whatever that node answered was not counted.
The record does not say which node the mount used, so **this is an inference**. Added nodes now have a port, and the record has each node's count. In the next run both mounts of such a region read all 100 at the added node, which the old check would have called a breach.
Its bound and its time are unchanged.

### P1: a snapshot fitted no order

The judge took the making of a snapshot for one step. It is two: the instant, and later the name. In `frozen-25788` the north asked for one and was cut off, so `create` ended as unknown.
The instant fell between two appends. The north had confirmed a third, and then said that there was no such snapshot. For one step that is impossible, and for two it is right: N1 and N3 ask only that both fall within the call, or later if its outcome is unknown.
All regions showed the same snapshot in the end, and it is the source at one moment.

The judge now leaves out just such a "no": before any read has shown the snapshot, outside the final audit, and only if its making ended as unknown. Two planted violations guard the edges. With that one read left out, the round has an order.
To model both steps would also cover a read beside a `create` that succeeds, which no round makes.

Two second readers who wrote neither change have read the ports, and one the judge. They found the first as strict as before, and the second narrow enough. It would also excuse a file that is wrongly missing from such a snapshot before any read has succeeded there, which only the final audit then catches.

## What reading found

One wrong answer, a small one: [4510](bugs/4510-watch-said-that-a-snapshot-was-missing.md). These suspicions came to nothing:

| Suspicion | Why not |
|---|---|
| A promotion cuts below what a learner has shown from memory | It shows no time beyond its synced log or the mark, and reports its reach by the synced log |
| A held flush waits for ever for a log that a snapshot has replaced | The install is itself a flush, and comes after it |
| Each restart puts the cluster's time 100 ms ahead | The clock stands still until the first tick, and the start waits that long |
| A node that has missed a move counts a peer of the next epoch in its poll of the mark. The port checks no epoch | Tickets end with their process, and a new one is had only through the epoch's gate |
| A forged or late refusal makes a write by datagram look refused | Only a sealed answer proves that. Anything else leaves it in doubt |
| A purge for a quota hides a removal from a watcher | The version's row stays until it is pruned |
| A restored coordinator does not adopt a directory whose id is below the new floor | The sweep's tallies put its tree in doubt first, and then every missing id is asked about |
| The floor of fences erases a diverged region's files after 30 hours | Only a logged fence lets a block go, and none is logged while a region may have diverged |

Three things are true and may surprise. None was seen in a run.

- A write by datagram whose packet is lost in a cut ends as unknown, where a connection would have brought a refusal.
- A learner's rows can now be ahead of the time that it gives `check` with them. If the next page comes from another replica, a row can be missed. The second round would have to miss it too.
- A voter that passes on a write from afar checks by its own map that the region is not being retired, and the leader does not check again.

## Scenarios

No scenario had learners ahead of their logs when the primary changed: with the simulator's small limits, a slow disk slows applying too.

| Scenario | Seeds | Result |
|---|---|---|
| Learners' disks stall by turns under load, the primary is lost, some survivors lose power, and one region is promoted | 40 | Held. With `CountUnsyncedEntries` planted it fails, within 16 seeds, at the promotion |
| All disks stall by turns, whole regions lose power, and the primary moves | 40 | Held. It does not catch that bug in 16 seeds, since the regions catch up at once |
| 150 clients write by datagram, with loss and duplicates, while the primary moves | 12 | Held |

The suite keeps 6, 3 and 2 of those seeds. `watch` was also tried by hand, as root and as a user, in two regions: appends, links, attributes, restores, moves of its directory, a purge, and a revoked credential, which ends it with 2.
