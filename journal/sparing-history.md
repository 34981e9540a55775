# Quotas that never purge

## The problem

History counted against a quota, and [gave way](quotas.md) to its owner's writes. So a full quota erased versions within the retention period, and a `host` could have any file erased ([4141](bugs/4141-a-host-has-history-give-way.md)).
Rewriting for ever, a bound on the disk and a full retention cannot all hold. We had given up the one that loses data, and now give up the bound, for as long as the cluster has room.

## What is charged

Leaving `history_bytes` out of the sum is one line. It leaves four holes. The options were judged by reasoning.

**A rewrite still needed room for both versions.** The charge is now the new length less the old. That is void if another writer replaces the file first, so many writers of one name could starve each other. A write therefore first bids for its whole length, if the last posted room has that.
A forecast must know whether a write replaces or appends, or a log would hear of `EDQUOT` only at its close. New clients say so. Those of 0.3.0 do not, and need room for both versions, as their manual says.

**Remove, write, restore** would keep twice the limit. A restore is charged. It is judged without history even in a shortage, since it stores nothing, and the advice to purge would erase what is wanted.

**Write, snapshot, remove** would keep any amount, since a hold was charged only once the retention had ended.

| Option | Against |
|---|---|
| Charge the lesser of the history and all that snapshots hold | No new state, but one nightly snapshot makes a rewriting job's history count again |
| A task marks ended versions that are held | A quick loop outruns it, and what it gets through stays for good |
| The removal tells the file's home, which charges the hold | A second log entry for each moved file, not atomic with the first, and a restore must undo it |
| **The leader asks the home first, and the grant carries the answer** | Chosen. The version is marked in the entry that ends it |

A marked version counts in full, even if a patch shares its bytes. With the discount, a patch of one byte and then a removal would have left the snapshot's file uncounted.
A removal whose file's home is on other nodes and silent for 2 s goes on, and its file counts. Any other write is retried.

**One job could fill the cluster.** History counts while any region is over 85% full. Each node asks the registry and keeps the last answer, so an outage of the registry changes nothing.

## The upgrade

`charge` runs in apply, so the new one begins with the group's level 3. We first meant to delete the loans at once, and have a new ledger simply not count history. But the ledger moves between old and new nodes during a rolling upgrade.
An old one would find two jobs' history far beyond the limit, could purge only the writer's own, and would refuse both jobs. So below level 3 everything is as in 0.3.0, and its tests run at level 2. A loan that is open at `finalize` is not repaid.

Only the client's rehearsal of which history would give way to which save could go. It is now a running sum for each quota, or while history counts, one question with all saves beside it.

**Once `Level::BASE` is 3, delete:** `loans.rs`, `planning.rs` and `orphans.rs` in `metadata/src/quotas`; `Target`, `Verdict::NeedsHistory`, the credits and all fields of `ReserveRoom` but `amounts`, `reservation` and `ignores_history`; the `last_before` of a finding; `Sources`, `spares_history` and `Premise::free_room`;
`purges_for` and `is_in_turn` of `GetRoom`; and the tests that use `giving_way`. Applying `OpenLoan`, `CloseLoan` and the old `charge` must stay, for old logs.

## What it costs

- **A shortage stops every job that has rewritten more than its quota within the retention period**, at once and in every quota, until `quota purge`. A `host` cannot purge, so a job on a mount waits for its user or an admin. SQLite cannot roll back then, and so cannot even be read. Before, it purged its own history and went on.
- Until then a quota does not bound the disks. At 20 GB/s, a day's history is 1.7 PB, or 0.6% of 300 PB. A small cluster reaches 85% much sooner.
- Removing or replacing a stored file below a quota takes one more call in the primary, and in a cluster with any quota each removal reads its entry once more. Neither was timed. No write waits for a purge any more.
- The first update of a file that a snapshot has needs room for the whole file ([6062](bugs/6062-an-update-after-a-snapshot-is-charged-the-whole-file.md)).

## What is left

A file that ends between a snapshot's instant and its hold is not marked, and counts only once its retention has ended. So does one that is moved out of the quota first, or that ended before `finalize`.
Marking all that ends during any build would charge other tenants for a day. A build does not tell the shards which quotas it covers.
