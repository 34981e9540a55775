# A cache on the compute node's disk

**Verdict.** To be ported. It must store only bytes that have passed the hash tree, carry a format number, and not hold reads while its disk hangs.

What follows describes commit `c15dc10`, not today's code.

## The problem

A training job reads one data set many times, and it is larger than memory. We were told that the bytes live on spinning disks, with about 100 seeks a second each, and that
compute nodes have flash. Stored bytes never change, so the questions are only how to bound the cache without a daemon, and whom to trust.

## The layout

| Option | Against it |
|---|---|
| A file for each piece, evicted by a scan, as in ccache | Every process must agree on a count of bytes, which a kill makes wrong. A scan of millions of files at each start or eviction. |
| Fixed slots | A file of 2 KB takes a slot, or a large one takes thousands. |
| A database (SQLite, LMDB) | A writer that is stopped holds up the others, a damaged page can lose all, and the values are written twice. |
| **One circular log with a hash index**, as in Apache Traffic Server | The oldest bytes go first, however hot. |

Only the last was built. The file cannot outgrow its size, and the index is only a hint, so there is no eviction, recovery or `fsync` to get wrong. A hot file is fetched again once a lap.

Writing a hit again when it is old would come nearer to LRU. By reasoning it does harm in the main case: a data set that fills most of the cache would be rewritten in every pass, and push out its own
chunks if the order is shuffled. So `warm` reads until a pass fetches nothing instead, since what it found at first may be the next to go.

A read waits for its bytes to be written to the cache, though only to the kernel's memory. Writing them in the background would lose the last ones when a process exits, and need a queue that drops some.

## Who shares it

| Option | |
|---|---|
| One cache that all users write to, checked by CRC | Whoever may read a file knows its id, and could plant other bytes for the next reader. |
| The same, checked against the span's digest | Sound, but the digest covers parity too. A writer to the cache must fetch whole spans and code them again, and a reader hash 4 MiB for any read. Any user could still empty it. |
| **One for each Unix user; root's mount serves all** | Two users of Python on one machine keep two copies, and the size is for each. |

Root's mount still mixes users' bytes in one file, and after a lap or a crash the index can lead into bytes that another user chose. That user could have put a valid CRC there. So each chunk of 32 KiB is sealed
with AES-GCM, under a key from the file's id, the span's digest and a secret in the cache's header. The id is told only to those who may read the file, so a process with a lesser credential finds nothing, even as the same Unix user.
