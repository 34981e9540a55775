# A directory's id is no longer a secret

## The problem

A shard checked only the directory that a request named. Its id stood for the right to search the path, as an open descriptor does. An audit
broke that twice. A user removed files below a directory of mode 700 and then moved their directory into the open; anybody could now learn its id,
and read its past. And a directory's inode number was its id less two bits, which `/proc/locks` shows to all.

Reading the code, we found three more ways to the same files: a restore, by a user who may now write the directory; `chmod` of an ancestor in
place of the move; and a plain read in a region that lags, with an id learnt in the primary. `attacks/directory_id.rs` tries them. Its four tests fail with
the check switched off.

## Options

None was built but the last, so this is reasoning.

| Option | Against |
|---|---|
| Hash the inode number, and keep the id a secret | an id has 48 random bits, so finding it is 2^48 hashes off line; does nothing for the past |
| Reads of the past go by path only | the later pages of a listing, and every read in another region, are reads of the past |
| A signed, dated token in place of the id | a key to share out and to change, and a new type in every request |
| Ask the coordinator for the ancestors | it has no history, and the tide mark does not cover it, so a region that is cut off might never get an answer |
| **Each shard keeps its directories' parents, and the node climbs** | a cache, and a call between nodes when that misses |

The inode number is hashed as well, but nothing rests on that.

## How it works

Only a credential that is bound to one user is checked, and only where it names a directory by id. A read by path was checked already.

The node caches a directory's ancestors with their permissions and a time. The directory's own shard logs every move and every change of search
permissions above it, for clients' cached paths, so the same test keeps this cache true with no message. On a miss, a shard that is idle answers as of its own time,
and the shard below extends that by the same test. Only if the parts do not fit are the shards brought to the exact time, which costs log entries.

Our first version checked a write only at its first node, as of whatever that had applied. Its test failed 2 times in 7: a write got through just after the
`chmod` had returned. The node now adds the ancestors to the request's path, and the log checks them in the same step as the write.

A write cannot simply be refused, since it may be the repeat of one that was applied while the way was open. So the node puts an id that does not exist in
its place. The log then gives the stored outcome, or "not found", or "stale path" to a client that came by a path and so goes on to find the closed directory.

A move now tells the directory's own shard its new parent. That must not overtake the directory's making, nor be overtaken by its removal, so
the lock on the paths through a directory now excludes the lock on the whole of it.

## What it costs

The main job at a hundredth of its size and 3,000 calls a second, outside the primary, in alternate runs of 5 s on a busy machine: the median `stat` took 1.5 to 2.6 ms with a user's
credential and 1.5 to 2.5 with a host's. The median move took 97 to 118 ms against 89 to 119, but 208 in one of the user's four runs, which we could not explain. We did not measure the highest rate.

- A user whose working directory is below one that gets closed loses it. POSIX would let them stay. Root's mount keeps the POSIX rule.
- A user's write by id is sent again if an ancestor moves meanwhile, as one by path always was.
- A user's request by id needs some replica of each ancestor's shard, unless the node has them cached. It cannot be more than 2,048 levels deep.
- A version that is held beyond its retention is hidden from users if its path has changed since, because the old path has been pruned. An operator can restore it.
