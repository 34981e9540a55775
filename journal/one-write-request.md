# One write request

## The problem

A review of ec2acdd3 found that the fixes of two rounds had piled up in the write request.

- `Mutate` was both the message and the log entry, and had grown from 9 fields to 15. Four were `Unstored`, and one was a `grant` that the leader had to drop if a client set it.
- Every field that came after 0.1 was in the codec's trailer. Each save set two of those, `salt` and `leap`, so each took the path with two passes. The review measured 1,010 to 1,060 ns to encode a save and 1,660 to 1,740 ns to decode it, against 140 to 180 and 440 by position. We did not measure again: a test shows that the bytes are now the positional ones.
- A precondition had six spellings (`Detour`, `Terms::conditions`, `only`, `unless_symlink`, `last_as_of`, `lock`), which were checked in five places. Nothing said which error wins.
- Six fields of `Client` were options of a write, and travelled in its clones.
- The leader's path was one function with 18 awaits.

## What we did

[The design page](../docs/design/writes.md) has the result. Each of the four parts stands by itself.

**Request and entry.** `Mutate::split` names every field, so a new one does not compile until it has been given a side. The two share `Op` and `NewFile`.

| Option | Why not |
|---|---|
| `Mutate { mutation, advice }`, with the entry nested in the request | Least code, but a client could again send a `grant` and a restore's findings |
| An `Op` for each side | Nineteen variants twice, only to leave out a save's `key` and `sources`, which the first node empties |
| Keep one layout, and convert with `#[serde(from, into)]` | The stored bytes would keep their trailer |
| Write the old layout while a cluster is below level 2 | Needs the conversion backwards, only for old programs. No map is below level 2 any more |

The old layout is in two files named `frozen.rs`, since the coordinator's entry holds a request too. The old commands keep their numbers, and the new ones come last.
The test of the formats takes a line with an old path and new bytes for a loss. So the new types had to get new paths, and that is why `write.rs` became a directory.

**Conditions.** Checking the list at one point would have changed answers. A stale path must hide every other error. A lost lock comes after the right to search. `Outdated` must come last, or it tells of a name to a user who may not change it.
So each condition has one of three stages, and one function is called for each. A shard's vote still says only that some condition with a given error is false: old logs hold such votes, and nothing needs more.

One answer differs, for requests that no client of ours makes. A request may now have three conditions besides those of its paths, where it could have two about directories and a lock.

The first version had [a fault](bugs/4100-short-conditions-swell-a-request.md): a condition of one byte broke the bound on the memory that a call takes.

**Options.** `Client::with(WriteOptions)` gives a `Writing`, which has the writes and no reads.

| Option | Why not |
|---|---|
| One `options` field in `Client` | Tidier, and just as hidden |
| A parameter on each write | Some thousand plain calls would pass a default |
| A second method for each write, as `object_store` has `put_opts` | As many methods as now, and each call of the mount would name its caller twice |

Making them explicit showed where they had travelled unseen:

- The versions that a directory's restore spares went down five calls in a clone. They are now a parameter.
- A writer's guards and premises also went with the directories that `close` makes again. That is kept, and is now written there.
- They went with the renewals of a claim too, and with the lock by which a writer keeps a directory from being pruned. Nothing depended on that, and those now have none.

**Stages.** The steps and their order are the same. One step decides to go no further: a restore whose findings lie on another shard is declined from within `admit`, as a verdict.

## What remains

- An append onto a version that has a fork still sends that in a trailer, since `Version` is also a stored type. Its log entry has none.
- A restore's entry has a trailer, within `Restoring`.
- `Extras` holds two attributes of a new directory, and the note of an interrupted removal. Those belong in `Op`.
- `Premise` still has two members that are no conditions: `free_room` and `wanted`.
- A `Client` still carries its user, its timeout and its count of steps, which reads use too.
