# What the log and the store do with damage

## The problem

A damaged log or store must become an old or empty disk: never a wrong one, and never a crash loop. A full disk
must not be taken for damage. We were told that fjall checksums everything, and that raft-engine may cut its log
short without a word.

## What we do

The log and the store are set aside separately, since either is useful without the other. A store is first
[salvaged](bugs/107-one-bad-block-cost-every-group.md): the groups that can be read whole are copied into its successor. One that does not open is [rebuilt](bugs/825-a-bad-index-cost-the-whole-store.md),
and [what a damaged journal loses](bugs/823-rot-in-the-stores-journal.md) is still in the log. Only the libraries' own
errors count as damage. A fault that a machine raises stops the node and erases nothing, because a bug would raise
it on every replica. Damage found in the store while running leaves a note for the next start. What is set aside is never deleted.

`EIO` can mean a bad sector or a disk that is away. It counts as damage only if [one place fails again and again](bugs/123-flaky-syncs-erased-the-stores.md) while the disk
otherwise works. While running it stops the node and leaves a note, which has the next start read every file as part of opening. At first there was no such note, so a bad sector in a table
that opening does not read stopped the node again and again. Setting the directory aside at once would have been simpler, but would give up good data whenever a disk was away for a moment.

A damaged entry that has been applied stops nothing: the log is cut past it, and a follower that needs it gets a
snapshot. [At a start too](bugs/882-rot-in-an-old-segment.md).

## What the libraries hide

The log has since become [our own](the-log-on-disk.md), so the last row is history.

| Found by | What | Our check |
|---|---|---|
| Flipping bits | fjall panics on some damaged manifests, at every start. It stores their checksum but never checks it. | We check it first. |
| Reading fjall | It cuts a damaged journal short even when newer ones follow, and a batch's sequence number has no checksum. Either leaves a hole in the past. | Each write replaces a numbered key, so a hole leaves two. |
| Reading fjall, then a test and a real node | A compaction that meets damage only "poisons" the store, exactly as a full disk does. | We then read the whole store to find the cause. |
| Reading raft-engine | The records of quiet groups move to other files. If those are cut short, one group goes back in time under a current header, which the high-water mark would vouch for. | The header has a digest of all records. |

With the manifest check, 4,000 single flips in a small store (journal, tables and manifests) each gave a prefix of
the writes or a clean new start. So did 1,000 in a small log. A panic in either library on damage that we have not
tried would still be a crash loop, until an operator empties the directory.

The manifest check reads a file format of fjall's. If that changes, every store will look damaged, and the tests
that reopen one will fail.
