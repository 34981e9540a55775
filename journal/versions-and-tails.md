# Files that are written again, and files that grow

## The problem

The first design saved a file once, at its last close, and refused to touch it afterwards. We were told of eight ways in which
real programs lost data on it, most of them because they open a file twice, append to it, or update it. The new model is
close-to-open consistency: a name goes from one whole version to the next. Two things had to be decided: what identifies a file
across versions, and how a file grows without costing the square of its size.

## Identity

A `FileId` is a capability: whoever knows it can read those bytes from the storage nodes. So it cannot be the identity of a file
whose later versions have other permissions, or the reader of an open version 2 could read a closed version 1.

An `Inode` is therefore a one-way hash of the first version's id. It has a public number, which is `st_ino`, and a secret, which names
the file's lock. A first version stores none of it, so the 2 billion files that are written once pay one byte.

A restored version gets a new inode, unless it replaces a version of the same file. We found the need by reading: restore `f` after its
next version has been moved away, and two listed files would share a number, which `cp` and `tar` take for a hard link.

## Growing

These were reasoned, and only the last was built.

| Option | Written for n appends | Kept | Why not |
|---|---|---|---|
| Upload the whole file at each save | n² | n² for the retention period | 10,000 lines of 100 bytes would be 5 GB. |
| A short list of extents in the entry, merged like an LSM tree | n log n | the same, since merged extents stay in the history | A log of 1 GB in 5 MB saves would be written about 4 times. A merge by one appender also races with the others. |
| **One row for each append, and a length in the entry** | n | n | Reading many short extents is slower than reading one span. |

The rows are a *tail*. The entry has the tail's id and a length, so a version is a length, and a read of the past or at the tide
mark needs nothing new. An extent of up to 1 KiB lives in its row. A longer one is an ordinary upload with its own id and record,
so copying, repair, fencing and reaping did not change at all. A tail is purged whole, in batches.

The tail has an id of its own, which the shard derives. Our first sketch kept extents under the file's id. But the id of an inline
file is never recorded, so a user could save two files under one id, and removing one would have purged what others had appended
to the second.

The first version that we built left an inline file's bytes in its entry when it began to grow. Every version in the history then
repeated them: up to 10 MB for 10,000 appends. They now move to the tail at the first append.

At first, to know a tail's id was to be allowed to read all of it. On reading that again we found two holes. A user could look at the past,
when a log was still open to them, and with its id read what was appended after a `chmod`. And the id was derived from things that the past
shows, so `touch f; chmod 600 f; echo secret >> f` was enough. Each append now draws a key from its writer's secret, and a key opens only its own length.

## What a save returns

An append must tell its writer how long the file now is, and a save that may create must tell it the inode. Stored replies had
slots of 44 bytes, enough for a directory's id. Slots now carry their length, which also made most of them shorter.

After an unknown outcome, an append cannot simply be made again. `Writer::save` keeps its request and sends that again.

## What this does not solve

An update in place uploads the whole file. A database that syncs after each transaction belongs on a local disk.
