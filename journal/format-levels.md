# Upgrades without a stop

**The problem.** [growing-the-wire.md](growing-the-wire.md) ended with a gap. A new leader could log what an old follower cannot read, a new server marked its directory at
its first start, and an old `admin` dropped the map's new fields. So a release that stored anything new stopped 40,000 machines, with no way back.
Whatever the *old* side must do has to be in 0.2.0 already, although 0.2.0 has only one level.

## Keeping a new release from writing too early

| Option | Verdict |
|---|---|
| A rule, and an `if map.level >= 1` at each feature | Nothing notices a missing one until somebody goes back. |
| The encoder leaves out what the level lacks | It loses a user's data in silence, and cannot leave out a variant. |
| Decode each entry with frozen copies of the old types | 200 frozen types, and a decode for each write. |
| A level among the parameters of `Added` | It covers fields. Variants and tables would each need a mechanism of their own. |
| A level for the whole process, which the codec reads | The simulator has many nodes in one process, and replicas must change at a log index, not at a time. |
| **One wrapper, `Since<L, T>`** | Chosen. |

The wrapper does three jobs. Its constructor wants a level. Its `Serialize` notes its level in a thread-local, so the one place that logs and the one that applies can ask
what was just encoded, however deeply it lay. And the tracer of the samples sees it, so a test knows which of today's samples can be written without one, and demands that the release had those.

## Where the level is

The map alone was the first plan. It fails twice. A shard's replicas hear of a map at different entries, so no row could depend on it. And an old server with an empty disk can be sent
a snapshot before it has asked for the map. It would not see the tables that it lacks, and would serve. So each group keeps its level in a row, which is read before any other.

`finalize` could have logged that in 258 groups. Instead a leader adds the level to its group's next command, as an added field. That needs no new command in three state machines,
and nothing to finish after a kill. Putting it in every entry would have been simpler still, but a trailer makes an entry three to four times as dear to encode ([added-fields.md](added-fields.md)).

At level 0 entries and rows have the bytes that they had. A read runs no new code. A write takes one more read lock of the map, and a few accesses to a thread-local when it is proposed and applied.
Above level 0 a proposal also looks its group up in a hash map. We did not time that: a write costs over a millisecond of CPU.

## Mark first, then log

| Order | If an operator puts the old release back while `finalize` runs |
|---|---|
| Ask, log, and let each server mark its data when it hears | The old server starts in a finalized cluster. |
| **Ask, have each mark its data, log** | Either it refuses the mark and the level stays, or it cannot start. |

The price is a state in between, in which some servers cannot go back and nothing new works yet. `status` names it, and a second run ends it. The level is logged as an ordinary change of the map,
so a server that was added meanwhile makes it start over. The registry's leader refuses a level that its own directory lacks, since a level that nobody knows would stop every server for good.

A lost region's servers cannot be asked, so `finalize` waits until it has rejoined or been retired. One level covers metadata and disks, although a release may change only one: two would double the states for no gain.

## An older `admin`

Keeping unknown fields and sending them back does not work: the trailer names a field by its occurrence, so removing a node would give its neighbours each other's fields.
Instead a program refuses to make the successor of a map whose level it lacks. That is a check in the client, which is enough because no program before 0.2.0 speaks this wire.
Three paths wrote maps, where we expected one: `SetMap`, the record of a new epoch, and the founding map in each node's file, which `admin` rewrites.

## Found on the way

- A client decoded a snapshot's pages by the rules for rows. One added field in a file would have made every old mount call that snapshot damaged. They are now read as messages.
- A listing's first page is kept encoded, so a trailer would land in the middle of the reply. A test claimed to catch that, but its made-up entry has every added field at its default. A new test fails as soon as an entry gains one.

## What nothing checks

- That an old command keeps its effect below the new level. A release that gets this wrong makes replicas differ.
- Bytes that are laid out by hand and never pinned, the files of the store's library, and new keys in configuration files. Only a rehearsal with the two real releases shows those.
- A registry that is restored from before `finalize`, while every node forgets the later map, has a lower level than its shards. Commands that carry new things are then refused until `finalize` is run again, which `status` asks for.

## How it is tested

The simulator's servers are told which levels they know, so two releases run there with the real code: `simulated/upgrades.rs`. They cannot differ in a type.
Table tests cover the codec, the two guards, the identity files and the rule for samples. `scripts/rehearse-upgrade` has two real builds. Its edits go after short anchors, since a diff's context would go stale within a day.

One run of that script, with debug builds, at a load average of over 100 on 32 cores. Its 21 servers were restarted 66 times.

| Old client | Did | Failed or wrong | Longest wait |
|---|---|---|---|
| the main job, twice over, at 1,500 calls a second each | 506,304 calls | 0 | 729 ms |
| a mount in east and one in north, each holding a lock | 1,132 files published and read back | 0 | not measured |

It took 211 s, after 338 s for the second build. So CI does not run it. Run it before each release.

**Tests that changed.** The sample clusters' identity files were compared with the newest format, and are now compared with that of the cluster's level. The unit test of the identity file likewise names the first level.
Both are the same number in 0.2.0.

`copying::a_backlog_from_the_primary_is_readable_and_drains` failed on seed 1, which this work had re-rolled. It waited for an instant with no backlog while a writer saved a file every 200 ms, and copies are reported only every 250 ms or more.
In that run the backlog fell from 26 MB to a few files in 12 s. In the next 700 looks no file had waited over 4.5 s, so none was stuck, and the backlog was never zero.
It and its twin from west now demand two things within the same 120 s, with the same workload, seeds and dead nodes: while the writer goes on, an instant at which no file has waited over 500 ms, which a third of those looks showed; and then, without the writer, no backlog at all.
