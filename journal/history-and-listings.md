# History, and what a listing promises

All of this is reasoning; none of it was measured.

## Where ended versions go

Other regions read every directory slightly in the past, `--at` reads far in the past, and `restore` needs
what was removed. A day of churn in a shared directory can be a thousand times its live entries.

| Order of ended versions | Lookup at T | Listing at T |
|---|---|---|
| by name, then time | one seek | steps over every name that was ever there |
| **by the time they ended** | scans what ended after T, and only if the live entry is too new or missing | the live entries, plus what ended after T |

We chose the second: the tide mark is a fraction of a second old, so almost nothing has ended since. The price
is paid by `--at` far back in a busy directory, where each page scans all that has ended since. Creating a file
writes no history at all.

An mtime that a directory got from its entries has no history, since that would add a row, and later its removal,
to every create. Read at a time after which the directory changed again, it shows that time. It still moves whenever
the entries do. One that a user chose does go into the history ([simulator-bugs](simulator-bugs.md), 12).

## Reads must not starve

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
