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

RUNS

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
