# A prepare locks and reports; only the decision judges

All of this is reasoning, checked by the scenarios in `crates/namespace/tests` and by the simulator.

## The problem

In the design we started from, each shard "checks its part" and votes yes or no, and the coordinator checks
for cycles "along committed and pending parents alike". Writing out the cases showed three holes.

1. **A no is not linearizable.** A no-replace move prepares both shards at once. The target votes "exists"
   and takes no lock. The target is then removed, the source is then created, and the source votes yes. The
   client hears "exists", though source and target never existed together.
2. **Pending parents give false errors.** A move is refused as a cycle because of another that then fails.
   So does "a directory with an intent in it is not empty", if the intent was a move out.
3. **The rules would be written twice**: once whole for one shard, once in halves for two.

## Options

- Keep votes, and retry a transaction whose no might be false. That needs a rule for which errors are safe,
  and a bound on retries.
- Prepare the shards one after another. That closes the first hole only, and costs a round trip.
- **A prepare always locks, and reports what is there.** The coordinator logs the facts, and the state
  machine decides while applying that entry.

## Chosen

The third. At the decision every fact is held still by an intent, and all that concerns directories (parents,
permissions, whether a cached path still holds) is in the coordinator, which changes only by decisions. One
function, `rules::Case::decide`, then serves a shard and the coordinator alike. The check for cycles looks at
committed parents only. There is no abort: a no is a decision without effects.

The coordinator treats a name as a shared lock on its directory, so rmdir queues behind moves in and out, and
its "not empty" is exact. A shard therefore only ever meets the intent of a transaction that is decided
already, whose settle is ahead of the new prepare in the same stream.

**The cost:** a transaction that fails takes as long as one that succeeds, and a directory move that fails
still pauses the paths through it. One that the user has no right to make does not.

## What came with it

- The coordinator draws directory ids at random (but for [16 bits](path-misses.md)), and keeps every directory's permissions. It checks search
  permission when it resolves a path, and any change of who may search visits the shards below, as
  [a move does](directory-moves.md). At first
  only one that took the permission away did ([simulator-bugs](simulator-bugs.md), 11). With counted ids, a user
  could have skipped a closed directory by guessing the id of an open one below it.
- A file can be saved into a directory of any shard, by a transaction that locks its id at home. The design had
  "saved, then moved", which shows a name that the writer had already given up.
