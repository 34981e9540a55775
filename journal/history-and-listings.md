# History, and what a listing promises

## Where ended versions go

Other regions read every directory slightly in the past, `--at` reads far in the past, and `restore` needs
what was removed. A day of churn in a shared directory can be a thousand times its live entries.

| Order of ended versions | Lookup at T | Listing at T |
|---|---|---|
| by name, then time | one seek | steps over every name that was ever there |
| by the time they ended | scans what ended after T | the live entries, plus all that ended after T, for each page |

We first chose the second alone, since little has ended since the tide mark, and thought that only whoever read far back would pay. That was wrong:
the scan held the shard's lock, so the writer waited, and every reader behind the writer. An audit stalled a cluster with one `ls --at`.

**We now keep both.** Versions are stored by name, and an index by time has what a listing shows. A listing lets the two scans take turns, 1,000 rows at a time, and
releases the shard in between. The index is split by how long a version lived (a minute, an hour, longer), so a listing of last week skips this week's temporary files.
That costs one more row for each removal, replacement or move, and three seeks in place of one when a directory has changed since the tide mark. Creating a file
still writes no history. We did not measure those two costs.

| Also considered | Against |
|---|---|
| by name, with the last seconds indexed in memory | a region that lags beyond those seconds would list a thousand times slower, just when it has to catch up |
| an interval tree, whose nodes are in name order | a listing at the tide mark would step over all that was removed in the last hours |
| short pages with a cursor, in place of steps within the node | the cursor is a name from another time, which the user may have no right to see |

**Counting rows was not enough.** A scan also steps over the tombstones of removed names, inside the store, until they are compacted away. A plain `ls` of the directory below took 59 ms
in one run and 900 in another. So once a directory has lost 2,048 names, a scan that the cache cannot answer reads a snapshot on another thread, and a lookup there does not load its neighbours.

One region, 3 metadata nodes, 16 shards, optimised debug builds. A directory had 2 million files made and removed. One client repeated a call there, while another
made 1,000 calls a second elsewhere, a tenth of them writes, for 6 s. The machine's 32 cores were shared, with a load of about 50 before and 110 to 130 after.

| The one client's call | Others' slowest 1% of `stat`, before | after (two runs) | of `put`, before | after | The call itself, before | after |
|---|---|---|---|---|---|---|
| none | 9 ms | 10, 9 | 51 ms | 14, 18 | | |
| `ls` | 11 | 10, 8 | 112 | 14, 12 | 59 ms | 0.8 s, 0.9 |
| `ls --at`, before the files were made | 3,200 | 15, 12 | 7,100 | 19, 15 | 3.0 s | 12 s, 15 |
| its first page, when all were there | 5,400 | 20, 13 | 8,900 | 28, 17 | 3.8 s | 0.9 s, 1.1 |
| `stat --at` of a name that was not there | 4,000 | 16, 11 | 14,200 | 22, 14 | 5.2 s | 0.3 ms |
| `restore`, and remove again | 13 | 12, 8 | 23 | 17, 15 | 7.4 s | 11 ms |

The third row is the bad case of both indexes, a burst just after the time that is read, and its caller now waits longer: both scans run, and the client tries other replicas meanwhile.
A node gives such a page up after a minute. With 16 such listings at once, the others' slowest 1% stayed at 10 ms for `stat` and 16 for `put`,
against 8 and 11 with none; one of the 16 that we watched ran into its own timeout of 60 s.

**Other work that had no bound**, found by reading every call and command: a restore's check that its version is the last, finding a removed directory, the check for a cycle
(a directory is no longer moved to a parent more than 2,048 levels deep), a path that repeats one directory with many breaks, a storage node's tasks, and purges and scans of chores,
which counted files though one layout can be 800 KB. `tree/tests/tree/bounded.rs` counts rows. Tombstones can still slow the coordinator's look at a directory that has lost
very many subdirectories, and an operator's `check`.

An mtime that a directory got from its entries has no history, since that would add a row, and later its removal,
to every create. Read at a time after which the directory changed again, it shows that time. It still moves whenever
the entries do. One that a user chose does go into the history ([simulator-bugs](simulator-bugs.md), 12).

## Reads must not starve

From here on all is reasoning; none of it was measured.

The coordinator sends a settle and the next prepare in one entry, so a name that is replaced again and again is
never free. A read therefore waits only for intents that were logged before it arrived. Under a later one the
name is as it was when that intent was logged, which was during the call, so that answer is linearizable.

## A listing is a snapshot, and not quite linearizable

The design's rule takes a time T that covers the intents present on arrival, and reads at T. We tried to prove
that linearizable, and found this instead. Move X is prepared on the directory after the listing arrives, commits
at time 100 and is answered. Then another client saves Y there, and the shard, whose clock is behind and which
has not had the settle, stamps it 60. A listing at 60 shows Y without X, though X finished before Y began.

It needs clocks further apart than a commit and two client round trips, so in practice a clock that has just
jumped. Each cure we found was worse: read only when the directory has no intent (a busy one always has), make
every write wait for all intents in its directory (serialises moves into one directory), or let reads hold up
writes (followers could no longer list).

So a listing promises one instant of log time, which includes all that finished before the call, and respects
what every client had seen. With no transaction under way in the directory it is linearizable too. Every
mutation and every lookup is linearizable without exception.
