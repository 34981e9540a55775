# Giving up an upload

Blocks are stored before their file is saved, and a refused upload kept them for a day ([4004](bugs/4004-a-refused-upload-kept-its-room.md)). The danger of any cure is to erase blocks that something still needs.

## Who decides

The shard decides about saved files, and the client about unsaved ones.

`GiveUp` is the sweep's fence with a list of spans. The log lets only one of a save and a fence win, and the erase chore is queued only by a fence that won. So no client can erase a file that has a record: not a shared copy's original, an S3 part or an unfinished version.
It is refused wherever the sweep's fence is: beside an intent, and while records may be lost or a region may have diverged. The chore waits for the tide marks like a purge's, because a file that was saved and purged can be fenced too.

The shard cannot know who still reads unsaved spans. A mount does, when its spool has no copy. So the client counts references (`client/src/contents/tenure.rs`): the writer, each `UnsavedSpans`, and through those each note in memory. The last to go sends the call.
A note that may outlive the process marks the upload as kept, until the note is removed.

## Options that lost

None of these was built.

| Option | Why not |
|---|---|
| Give up when the `Writer` is dropped | A mount drops its writer after a failed save, and then reads the spans for the next save or for an unfinished version |
| Each caller gives up by hand | Every error path would need it, in four programs, and a dropped future has none |
| Give up after a save of unknown outcome too | It is safe, since the log decides. But it would cancel a save that a spool's note may still ask about, and the call cannot get through in the outage that caused the doubt |
| Send the storage nodes the key, and let them erase | They would have to ask the home anyway, and a paused node would miss it. That was `ReportLeftover` ([3620](bugs/3620-room-of-removed-files-stays-taken.md)) |
| A much shorter `abandon_after`, renewed by writers | It also covers killed writers, but every open file would cost log entries, and an outage would cost unsaved bytes |

## Two traps

An id is a key's hash and a birth in whole seconds. A mount uploads an unfinished version twice under one key if its base is gone, so the second upload must be born later than the fenced first.

A span's task ends a moment after its upload is dropped. It notes each volume before it sends a block there, and stops if the list has been taken. A block that is still on its way lands after its erasure, and the node's list of leftovers catches it.

## Counting unsaved bytes

A storage node does not hear of saves. Subtracting the records' sizes from the used bytes would need a new count in every shard, and would mix in erasures that wait. Scanning on demand reads a day's blocks for each `df`.
So each node lists the blocks of 1 MiB or more that writers store, and asks about their files two seconds later, in batches. That is one lookup for a mebibyte or more written, and none for small files. The first sweep after a restart fills the list again.
