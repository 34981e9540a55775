# Spreading directories that are published from one name

## The problem

A directory's shard [follows from its parent and its first name](path-misses.md), so that a cold client can send a path straight to the right replica set. But the usual way to
publish is `mkdir staging`, fill it, and rename it. Every such directory, and each of its subdirectories with its namesakes, then lay on one shard: 200 of 200 on 06cc586.
All their entries, and all reads of them, fell on one replica set.

## Options

Only the last was built, first in c15dc10 ([its entry](shelved/directory-ids.md)). The others are reasoning.

| Option | Published directories | A cold read by an ordinary path | Against it |
|---|---|---|---|
| Every shard drawn at random | spread | two requests, unless the guess hits the right set | nearly every read of 40,000 cold clients pays |
| Move the entries when the directory moves | spread | one request | a rename would cost the size of the subtree |
| The leader remembers recent moves | spread, if they come often | one request | it forgets a job that publishes once a day, whose directories are the largest |
| **The coordinator keeps a row for a name that was vacated** | spread | one request | two rows for a directory that has moved |

A name is vacated when a directory moves away from it. Until that directory is removed, those that are made under the name get a random shard
(`namespace/src/coordinator/vacated.rs`). A published directory's path did not give its shard before either, so reading it costs what it did. The one new cost is for
`mv logs logs.old; mkdir logs`, where the new `logs` is read like a directory that has moved.

## What differs from c15dc10

- **Old log entries apply as they did.** c15dc10 wrote the rows whenever a move was applied. After an upgrade, a replica that applied an old entry again would have had rows that the
  others lacked. Now the leader sets an added field in the transaction, and only for the move of a directory, so that the far more common moves of files keep their one-pass encoding.
- **Removed directories are not forgotten.** A missing row now means that the directory may have been lost in a restore, so the coordinator still keeps a row for each.

Directories that were published before the upgrade stay where they are. The first that is published after it joins them, and vacates the name.
