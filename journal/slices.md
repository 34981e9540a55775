# A version opens no byte that it lacks

## The problem

A [patch](streaming-without-a-spool.md) was a list of slices of older records, each with its record's id. An id opens all of a record, so overwritten bytes stayed readable.
We had narrowed that to files which everyone could read, and so a private file was rewritten whole at each save.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Keep slices of any length, and let storage nodes serve only their pages | A reader needs the checksums of a page's whole group, and with a dead disk the same pages of the other blocks and their parity. Those give the overwritten bytes away |
| Have a storage node read the slice, and send just its bytes | The reader can no longer check them against the digest, and every byte crosses the network twice |
| Share whole spans, tell the id, and hide the layout. A block's name has its span's digest | This was our first plan. But a digest follows from the bytes, so whoever has the rest of a span can try each guess at a short secret. The id also opens `GetLayout`, a join, the keys of tails and the file's lock |
| A record for each span | The first change to a file would rewrite all of it |
| Seal the id with a key that all nodes share | The key has to be made, handed out, and outlast restores of the registry |
| **Share whole spans, under an alias. A storage node asks the file's home what the reader's key opens** | chosen |

The version's key was there already, for `GetExtents`. No row changes, and there is no new secret. A storage node asks once for each slice, whoever reads it, and keeps the answer for ten minutes.
It rebinds the pages' checksums to the alias, since they would otherwise tell 32 bits of the id. The proof against the span's digest needs no change.

A writer knows only aliases too. So a save names the version that it took them from, and the first node puts in the true id of each slice that lies within one of that version's. Any other is refused as fenced, by the shard, which also knows a repeat.
`sync --replicated` would have taken an alias for a purged record, and said yes. It now asks by the slice's key. A long span's courier was picked by its file's id, and is now picked by its volume and checksum, so that all readers still find the same one.

## What it costs

One changed byte now costs its span, of 16 or 40 MiB, which is fetched and stored again. So a patch cuts what it stores again into spans of 640 KiB, and gives each change its own, of 32 KiB or more.
In the test of `patch.rs`, 1,000 saves of two pages each of a file of 100 MiB still send less than a hundredth of the file each. With spans of 1 MiB they sent 1.1%.

The save needs the old bytes, so the first write after each save reads one of them. If they are out of reach, the write fails and not just the close.
A reader of a patched file makes a call for each slice, where it made one for each long record.

Private files are now patched like any other, and the check of every directory above is gone.

## For `link` and `cp`

`Writer::join` already shares another version's slices without learning their ids. To keep a source's id, and so its lock, from the readers of a copy, name each whole record as one slice.
A whole record that is named as such, as a part of an S3 upload is, keeps its id and costs no more calls.

## Tests that were changed

| Was | Is |
|---|---|
| `changes_to_a_saved_file_and_holes_store_next_to_nothing…` allowed ten saves 2 MiB, and wanted a closed file rewritten whole | `changes_to_a_saved_file_store_only_their_spans…` uses a closed file. It allows the first save one span, and the next nine 3 MiB. That old bytes stay closed is checked in the simulator, by raw calls |
| `an_update_whose_bytes_are_out_of_reach_gives_up` wanted the update of a file of mode 644 to succeed | it fails at the write, like that of one of mode 600, and as in 06cc586 |
| The simulator's `patches.rs` patched a file of one span | it has 61. A range that is stored again may have 12,000 bytes and not 10,000, since the last three changes overlap, and so take each other's spans |
| The table in `client/src/patch.rs` counted changed bytes | it counts changed spans, and checks that no slice splits one |
