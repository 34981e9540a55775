# Files that share stored bytes

Completing a multipart upload first read the parts and wrote them again ("Add the S3 gateway, with its access keys"). That doubles the writes and, for the retention period, the space,
and takes minutes for a large object, while its client waits on one request. `link` and `cp` will need the same thing: a new file, with bytes that are stored already.

A block's name has its file's id and its span's number. So a new layout cannot simply list the parts' spans.

| Option | Why not |
|---|---|
| Each span says whose it is | A change to a stored type, and to copying, repair, the scrub, the reaper and `check` |
| Leave the parts unsaved, and append them at the end | Nobody repairs or copies unsaved blocks, and they are fenced. 10,000 parts are 10,000 writes in a row |
| Move the parts' records into the new file | Enough for S3, but nothing is shared, so it does not give `link` |
| Count references from entries | Entries are on any shard, and a purge is relayed any number of times. A shard that goes back to a backup would make the count too low |
| **A tail whose extents are other files' records** | chosen |

Only the last was built. An appended extent has had an id and a record of its own all along, so everything that reads, copies, repairs or checks a tail works as it is. `check` needed no change.

## Why the count is right

A tail is at its file's home, and the new file takes the home of its parts. So the extents, the records and the counts are rows of one shard, and change in one step. The owner is not counted: its purge sets a flag, which can be repeated.

A save into a directory of another shard is a transaction. Between the vote and the settle the part's owner could be purged, and a settle cannot fail. So the intent has a `Lock::Shared`, and a purge of such a record is put off.
Taking the share at the vote would also do, but then a sweep would have to give it back.

Joined extents are dated zero, as bytes that move out of an entry are. Otherwise a search by time could find an empty version that never existed.

Completing 512 MiB in 16 parts takes 13 to 32 ms on a busy machine.

## What `link` and `cp` had to mind

They have [been built since](hard-links.md).

- All stored parts need one home. One file always has that, with its tail.
- A join has at most 10,000 extents, of which 256 KiB inline. A long log must be copied.
- A reader of the new file learns the ids of the records. The secret of a file's lock follows from its first id, so that reader could lock the source. Nobody locks a part of an upload, but this is why `CopyObject` does not share yet.
- `Reader::read` goes through a tail 4 MiB at a time, and reads ahead only within an extent: 485 MB/s against 831 for a plain file, with parts of 32 MiB. The gateway reads 48 MiB at a time, and gets 676.
- A record that is listed and shared at once is a suspect to `check`'s sieve. The closer look clears it, but takes memory for each.
- If the home goes back to a backup from before the join, the file loses its tail, as one does that was appended to.
