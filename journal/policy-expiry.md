# Expiring files

Reasoning and simulation, not measurement.

## The problem

The user deletes 1.7 PB a day with scripts. At the mean size of 150 MB that is 130 files a second, so the rate is no difficulty. The difficulty is that a wrong removal is data lost, a retention period later.
Labels spread lazily, so a directory that has just been moved out of scratch still says "expire". And mtimes are whatever an import or a wrong clock made them.

## Making a removal conditional

| Option | Verdict |
|---|---|
| Trust the label | Removes files after `mv` has returned. The planted bug `ExpireWithoutPath` is about that |
| Have a move wait until its labels have spread | A move of a million directories would take minutes, and one whose client dies has still moved |
| A generation of the policy, checked by each removal | The policy is on another shard, so each removal is a transaction. It also misses a new policy that is set between the directory and the file |
| **Have a change of policy break the paths through its directory** | Chosen. Every shard below already hears of such a break, under an intent, before the call returns. A removal names its path and the time of its entry, as any user's write can |

So expiry added no command and no condition. The leader sends an ordinary `Remove`, and hard links, quotas, history, watchers and snapshots need not know of it.
A batch in one log entry would be cheaper, but would be a second way to remove a name, and could not take a linked file.

The entry's time stands for "version and length". It is stricter, since a `chmod` or a move changes it too, and that only keeps a file for longer.

## Age

A file begins to age at the latest of its entry's time and the times of the policies and moves between it and the deciding directory. All are stored already, so nothing is written for each file.
The time at which a label arrived will not do: a directory can leave and come back before its label has changed.

Log time alone runs on while one replica set is down, so it is turned into [counted uptime](counted-time.md). The shard's readings of that are dropped with its history, after a day.
Expiry keeps a second list of 128 readings, for as long as the shard has a directory that expires. Thinning that list can only make a file late.

## Finding what is due

An index by time would cost a row for each write in scratch, and a walk when a directory moves in. Instead the leader reads its labelled directories, and remembers each one's oldest time.
It reads a directory again only when that time is due, and at most 32 times in the shortest expiry, or once an hour. After a failover it reads them all once.

## What stands in the way

- A directory of millions of files, of which some are always due, is read whole in each pass.
- Empty directories stay.
