# Testing f470ff93, and then its fixes

Each tester was a model that had written none of the code. It read a mechanism, staged its worst case on real processes, and showed that a control passes. The machine's load average was 130 to 300.

## What was found

| A tester of | Finds | Of which the fixes had caused | What its recorded load showed |
|---|---|---|---|
| the core | 2501 to 2507 | | Nothing, in 208,486 calls under 282 faults, 52 of them power cuts that dropped unsynced writes. Its checker has no locks, quotas, S3 or old disks |
| clients and connectors | 2530 to 2553 | | Nothing, in about 16,000 calls under 46 faults |
| the operator's tools | 2560 to 2571 | | Nothing, in 22,379 writes across 27 moves, 39 placements and 42 drains |
| the fixes to the mount | 2600 to 2610 | nine | |
| the fixes to quotas, S3, import and Python | 2620 to 2632 | nine | Nothing, in 859 calls in full quotas |
| the fixes to consensus and to a change of primary | 2640 | one | None was run. Nor were changes of voters, or clients that outlive a rejoin |
| the fixes to restore, permissions and S3's conditions | 2660 to 2665 | five | None was run |

**Twenty-four of the 31 finds in the fixes were new faults.** Each of those fixes had passed its own script and the tests near it.

The rehearsal of the upgrade from the real 0.2.0 found 2592 once it had a full quota in its load. It has passed since.

## Suspicions that were settled

| Suspicion | Outcome |
|---|---|
| A leader that only hears a majority stays on in a one-way cut | No. A link counts only if it works both ways, and calls went on in 28 such cuts |
| Moves that the sticky bit denies lock another's paths | True, but it only slows them: 49 ms for 4 |
| A transaction that waits for a dead set blocks listings elsewhere | True by reading. It gives "retry" |
| The periodic save stores half of a rewrite beside an appender | Not by itself. A stranger's append does: 2552 |
| `admin replace` of a mistyped node exits with 0 | True. It says that there is no such node, and changes nothing |
| The audit of losses takes purged files for lost | Not seen in 42 drains |
| A node that is added after a move takes itself for deposed | By reading, only until it hears a newer map |

## Leads that nobody has tried

- A `chmod` of a linked file may be dated before a move that was answered earlier. `ConfirmSite` after a promotion.
- A copy's hold on shared bytes, and a relayed purge, wait for no intent, so either may overtake a settle, as in 2402.
- A stray that is handed back twice fences its file, which may be open.
- A slow `admin` command may delete the file of a node that was added meanwhile. After a restore that loses the map, `admin add` may give out a running node's id.
- A registry that is restored from before its disks were drained and removed.
- `drain` by a disk's id does not check for a lost region. A path over `PATH_MAX` may block `rejoin --export`, and a loop is not noticed there.
- Root's Python append follows a stranger's link in a sticky directory. A list of ETags never matches.
- `restore` after an update in place gave `EDQUOT` though removed files would make room, once in each release.
- A part of an import can remove another part's temporary name.
- Seed 3 of `reaping_races_moves…` once left a shard without a leader, on a build from before the fixes of 2403 to 2412.
- `restore --at` may purge its own source after it has succeeded. One script did not show that.
- The fuzz target for calls lacks eight of the client's calls, by a search of its text.

## Open bugs whose tests show less than their rows

- 2598: the script has a reader step up to a write lock after its lock has lapsed. That is refused, as it should be. The audit's mount also had a second process on the database, which is untried.
- 2313: the script kills a mount and its child, and the callers did not hang on Linux 7.3. A script for the drain that never ends did not show that either, in two forms, and was removed.
- 1823, 1942, 1946, 2123, 2214 and 2306 each have several parts, and a test for only one or two.
- 2207's test shows that one hash tries a guess against all files. It makes no 2^33 of them.
