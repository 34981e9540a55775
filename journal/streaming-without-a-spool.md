# Streaming without a spool, and storing only what changed

## The problem

Each write went to the spool and was read back while its writer waited, so a stream had 0.6 of the library's rate, and a file had to fit in the spool. Going back to a header sent the whole file again.
One changed byte of a saved file fetched all of it, and each save sent all of it.

## Streaming

Bytes that are written in order stay in memory, in the pieces in which they came, and go to the client a span at a time. A spool is now sparse. What it lacks is in the base, in an upload's stored spans (`draft/backing.rs`), or a hole.
If memory and the spool are both full, the writer sends what it has as a short span, and waits.

**Should stored bytes still go to the spool?** The plan was no. But the cluster erases an unsaved file after a day, and cannot rebuild a span that has lost three disks. The spool had covered both, and a test says so.

`scripts/bench-bytes --only stream`, in MB/s, under the conditions of [read-ahead.md](read-ahead.md), and before its faster hashing:

| | mount | `put` in the same run |
|---|---|---|
| before | 364; 343 | 580; 598 |
| no copy | 890 | 898 |
| **a copy in the background, while there is room** | 638; 751 | 481; 592 |

`put` varied too much to tell the last two apart, and the copy may cost a fifth. It was kept, because a file that fits then has every guarantee that it had. The other way is `Room::can_spare` returning false.
A spool on a slow disk still holds its writer back. Skipping the copy whenever it lags was rejected: what survives a failure would then depend on timing.

Later, with the faster hashing, in three runs in turn with 06cc586 on a quieter machine:

| | 06cc586 | new |
|---|---|---|
| a stream, MB/s | 372; 311; 399 | 727; 918; 752 |
| `put` | 770; 859; 757 | 933; 1,098; 1,247 |
| create, write and close of 2 MB, µs | 10,855; 9,840; 11,439 | 13,208; 6,470; 7,452 |

So a stream is twice as fast, but has **78, 84 and 60% of the library's rate, for a goal of 85**. The one run with no copy had 99%. A file of 2 MB is 1.46 times as fast by the medians, for a goal of 1.5.

For a file that does not fit:

- **Notes name the spans.** So a killed writer's bytes, or a stream's, wait through a cut and a restart. The field is `Required`, since an earlier release would save the gaps as zeros.
- **The upload is renewed** at half of `abandon_after`, by reading the spans and storing them under a new id. A lease on unsaved spans would be cheaper, but is a new kind of row that repair, `check` and restores would all have to know.
- A save that is tried again, and an unfinished version, also read the spans and store them again. For that while they take twice the room.

## A header, before the save

We had expected this to need a new format, since a span's number is its position. It does not. A block's name has its span's digest, the layout says which text is the file's, and the others were already erased as leftovers.
So `Writer::rewrite_span` stores that number again, and the file is a plain one.

## A change to a saved file

| Option | |
|---|---|
| Share whole spans | Ten numbers added to an HDF5 file of 20 MB touch both of its spans each time, so nothing is gained |
| Each span says whose it is | Copying, repair, the scrub and the reaper would all change ([shared-bytes.md](shared-bytes.md)) |
| **A join of slices of records, with one new record for the changed bytes** | Chosen. Shares were counted already. Those ten numbers, and a hole of 50 MB, now send under 1 MB |

A record stays whole while any slice uses it. So `client/src/patch.rs` stores again what is left of a record that is less than half in use, and the shortest slices once there are more than one for each 256 KiB.
In its test, 1,000 saves of two pages each of a file of 100 MiB send less than a hundredth of the file each.

**Whoever can read a slice can read its record**, with a client of their own. Overwriting a secret and then running `chmod` would show it. So only a version that everyone may read by its mode lends its bytes, and any other is rewritten whole as before.
The first version stopped there, and leaked a file that only its directory had hidden, once that was redacted and moved out. Now the save also checks that everyone may list and search each directory above it, so only bytes that were public are ever left behind.
The price is high: **a file in a private directory is still rewritten whole**, and is now also fetched at each save. To patch those too, a key for each version would have to stand in for the file's id at `GetLayout` and at the storage nodes.

As for any joined file, if its home goes back to a backup from before the save, and its directory's shard does not, the file loses its tail.

## What went wrong

- Pruning a tail gave up the shares only of whole records, so a patched file's blocks would never have been erased. The first test of the shard found it. All such places now go through `Extent::record`.
- A stream with more in memory than its spool had room for got no note, so in a cut it would have died with its mount although its writes had succeeded. Those bytes are now stored before the note is written.
- The first sketch marked all of a stored span as being in the cluster, the 2 KB gap after HDF5's header too. A file that was wholly in the spool would then have depended on that span.

## Tests that were changed

| Was | Is |
|---|---|
| `a_full_spool_fails_the_write_and_the_close` wrote 6.4 MB in order, which is now saved | it writes them backwards, and checks the errno of the write and of the close |
| `an_update_whose_bytes_are_out_of_reach_gives_up` | the same for a file of mode 600. The update of one of mode 644 succeeds |
| `a_redirection_outlasts_an_outage_and_its_mount_and_is_not_renamed_meanwhile` gave both mounts one spool. In 4 runs of 7 it failed, and in both logs that were read the other mount had taken up the stream | the other mount has its own spool |
