# 2850: an unsalted inode number confirms a guess

**Found by.** The author of the fix of [2207](2207-an-id-could-be-guessed-offline.md), which leaves it.

**Showed.** The inode number of a file that was first saved before `finalize`, or by a client of 0.2.0, confirms a guess at its id.

**Cause.** It has no salt, and whoever has listed the file has that number already.

**Given up.** No fix is possible for the first kind of file below, and an attempt for the second has failed.

- *Files from before `finalize`.* A user who has listed one has its number already, and works out its id with no help from the cluster. That user then asks for the blocks by the id, as a rightful reader of 0.2.0 does, who has nothing more to show. A storage node knows no tree, so it must serve both or neither. So any fix gives the bytes a new id, which names every block of the file on every disk. That is a rewrite, which an operator can do for the files that matter.
- *Files that a client of 0.2.0 saves later.* The commit "Try salting the inodes of old clients' files in the first node (2850)" gave each such save a random salt, and the next commit undid it. We ran a real mount of 0.2.0 against it. That client works the inode out by itself, and is never told another. So its first `fsync` of a new file gave `ESTALE` and left the file empty, with or without `O_EXCL`. Without the salt the same steps passed. A shard that accepted both numbers would not help either: the old mount takes its locks by its own number, so they would exclude nobody who has looked the file up.
- *Showing another number only to users who may not read the file* would give one file two inode numbers on root's mount, and change it at a `chmod`.

**A second look, once no client of 0.2.0 could connect.** That ends the second kind, so no such file is made any more. For the stored ones we looked for a fix that needs no operator.

*Why hiding the number cannot do.* Take a user who has listed a closed file before the upgrade, and so has a hash of its id. That user can work out the id at any later time, whatever the cluster shows from then on. With the id, the user's calls for the blocks are the same as a rightful reader's. So either the id must stop naming the bytes, or a reader must show something more.

| Option | Why not |
|---|---|
| Show every old file's number under a key of the cluster | It leaves the user above. It also changes all inode numbers, which S3 keys and spools have stored |
| Show another number only to those who may not read | Likewise, and a user still sees the true one on root's mount |
| Demand a token beside the id of a file that was born before the upgrade | **This would end it**, and old clients no longer stand in its way. A lookup would give a MAC of the id under a new secret of the cluster, and `GetLayout`, every read of a block and every join would check it. That changes each path of reading, and hands a secret to all storage nodes. It was not built |
| Rewrite all such files by itself | That would store much of a cluster twice, unasked, and fill quotas |

**What was built** is `check --old-ids`, with `--rewrite`. It leaves the leak open by default, so the bug stays open. Judging a file by its inode number would give a false all-clear, since an unsalted record lives on in copies and patched versions. So the map keeps the time of the upgrade, and every id that was born before it counts. So does every slice of another record, whose id a client is not told.
It leaves links, which cannot be changed in place, and S3 objects, since those of 0.2.0 would lose their metadata. It does not count what only history or snapshots hold. `closed_files_with_old_ids_are_named_and_get_new_ones_on_request` tests it on the cluster of 06cc586.

**A third look: what a token would take.** This is all by reading, and nothing was built.

Storage nodes need no token to keep the bytes secret. A block's name has its span's digest of 128 bits, so the id alone reads no block. And only `user` and `read-only` credentials matter, since a host reads everything. What an old id gives such a user:

| By | Gives | Would be closed by |
|---|---|---|
| `GetLayout` | The digests, and so the bytes | A token. Up to four spans the entry has the layout, and the call could simply be refused |
| A join that names the record | The bytes, in a file of the user's own | A token for each old record of the save |
| The tail of a joined file, whose id and key follow from the file's id and the time of its save | Its extents | A token in `GetExtents`, `GetTailAt` and every `SliceKey`, which storage nodes pass on |
| `ReadBlock` with a digest that is worked out from a guess | Whether a span has exactly those bytes | Only a check on the storage nodes |
| The inode's secret, which is a hash of the id | The file's lock | A token in every lock |

The shard that lists a file and its home share nothing secret, and neither do any two metadata nodes. We looked for a design without a new secret in the registry:

| Option | Why not |
|---|---|
| The node that answers a lookup fetches the layout and sends it along | Each `stat` of a long file would wait for its home and carry its whole layout, and a page of a snapshot would have no bound |
| The home looks the name up again for the caller | A reader has only the entry. It may have come from a snapshot, from the history or from a name that has since gone |
| The nodes remember to whom they have shown an id | A restart would refuse rightful readers |

So the fix is a secret in the registry, a token wherever an entry or an extent is redacted, and five checks. The first three would keep the bytes secret, and leave the bug open for the other two.
One reply that lacked its token would shut a user out of their own old files, and no stored cluster of the tests was made to show that. It needs such a cluster first, and a time when the read path is not being rewritten.

## Tokens

The fourth look built the first three checks. **A guessed id now opens no bytes of a file that was always closed to its user,** but for the last row of the table below. The lock and the confirmation of a guess stay open.

A metadata node gives a `user` or `read-only` caller other than root a *token* with each id that was born before the upgrade: in an entry that it has not redacted, in a snapshot's page, and in a page of extents.
`GetLayout`, the four calls that name a tail, and a save that shares a record or a slice demand it back. It is 56 bits of a keyed hash of the id. It travels inside `Stored` and `Tail`, so the client changed in four places, and no row or log holds one.

**Where the key lives** was the decision. None of the other options was built.

| Option | Against |
|---|---|
| One key in the registry, as planned above | A region that is cut off through the upgrade has none. Nor has a node that restarts while the registry's set is down. A registry that is restored from an earlier backup draws a second, which voids the tokens of open files |
| One key in the map, which nodes store and pass on already | Every client is sent the map, so one path that forgot to strip it would leak the key |
| Each node signs with its credential | Hundreds of bytes and a signature in each lookup, and an open file would fail when that credential expires |
| The token is a digest from the layout, which the first node fetches | A `stat` would wait for the file's home |
| **Each node draws and stores a key of its own, and all gossip the set of keys** | Chosen. The set only grows, so nothing is agreed on and no restore can take a key back. It grows by 16 bytes for each data disk that a metadata node has ever had |

A token of an unknown key gets "retry", since its key may be on its way. It stays unknown only if its node loses its disk before any other has heard from it. A new lookup then gives a good token.
A save that an old mount has left in its spool has no token. It gets "expired", at which the mount looks whether it was applied. That was read, and not run.

**Cost, by reading.** A host's calls, and all in a cluster that was founded at level 2, send and hash nothing more. `Stored` and `Tail` take 8 more bytes in memory.
In an upgraded cluster, a user's lookup of an old file that has blocks is answered by the rules and not from the index, with two or three hashes. So is a snapshot's page that has one. New files are not touched once the registry has logged the time of the upgrade.

**What is left,** to a user who has found an old id:

| | Why |
|---|---|
| The file's lock | Its secret is a hash of the first id, and an inode does not say when it was born. So the lock's shard would have to demand a token for every file, new ones too |
| Whether a whole span has exactly the bytes that the user guesses | Only a storage node could refuse that. It takes the keys on all of them, and a token in seven calls of the hottest path. `check --old-ids --rewrite` ends it, and so stays |
| A version that has ended, and that the user could read at that time | `Locate` takes the id as proof that its caller has had it open. A file in its entry has no token, and to doubt the id would cut off a reader who does have it open |
| A file whose id was born after the upgrade, though it was saved before | A writer's clock is ahead after an outage, by up to its length. So it takes a save just after an outage, and an upgrade sooner than that length after it. Such files are few, and one of *n* takes 2^64 / *n* hashes |

**Tests.** `maintenance/old_ids.rs` in the simulator has short, long, joined, sliced, linked and appended files, in snapshots and history, through restarts, and a planted bug. `check_as_user` in `e2e/formats.rs` reads, copies, links and changes the files of the three stored clusters as a plain user, by commands and a mount.
Those have no file of over four spans. So by hand, ec2acdd3 wrote files of 60 MiB, which a user then read, patched, copied, linked and restored, with one held open while all metadata nodes were killed.
The expected failure is in `crates/protocol/src/version.rs`.
