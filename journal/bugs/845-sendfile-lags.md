# 845: `sendfile` sees an append late after a long quiet

It is what the fix of 832 left.

**Showed.** `845-sendfile-lags-after-a-long-quiet.py`. After 45 s without growth, `sendfile` said for over a second that a file had ended. The lag is a sixteenth of the quiet time, and a minute at most. No byte is wrong.
It also says so while an outage keeps the mount from learning the new length, or the last byte. The length of a draft is polled only once the kernel has cached a page of it.

**Cause.** At the end of a file `sendfile` and `splice` send the mount no request, so it has to poll, and it cannot tell their descriptors from any other that stays open, such as a library's.

**Failed attempts.**

1. A look at every open file each half second, as a retention of 2 s brings about. With 20 open files the lag was 0.7 s at most. With 900 it was still 3.5 s, at the mount's limit of 256 lookups a second.
   And by counting, 40,000 idle mounts with 20 open files each would ask for about 1,200,000 lookups a second, three times what that many clients have been served. That outage is worse than the lag.
2. `O_DIRECT` on a quiet descriptor, which the mount can set as for 710. It was set by hand here. `sendfile` then asks, and saw each append after 45 s of quiet. But the mount hears nothing of cached reads, so a file that is in
   heavy use looks quiet too. Random reads of one fell from 94,000 a second to 1,800, and programs see the flag.
3. A `fanotify` permission event, tried by hand too. One comes for a `sendfile` at the end of a file, but only if the mark was there before the open. So every read of every file would wait for the mount.

**Fix.** The cluster tells. For its files that have been quiet for 2 s, a mount keeps one call, `AwaitChange`, waiting at a node of each replica set that has some. It lists each name with the version that the mount shows.
The node compares those first, so nothing is missed between two calls, and then waits. Every 200 ms it reads what the watched shards have added to their history, which is indexed by time already. So a write does no more work, and nothing is stored.
The answer is only a hint: the mount looks the file up as before, in each round for the next seconds, which also covers a replica that is ahead of its region's tide mark. The slow polling stays, for when the hint fails.
A draft that can be read is now followed too, whether or not a page of it is cached.

**Not chosen.**

- To push new lengths from the node that has the client's `NameOpenFiles` list. That node need not hold the file's shard, and the list has ids, while a small file's appends change only its entry.
- To wake calls from `apply`. That puts work on every write, and into the state machine, to save 200 ms.

**Cost**, by counting and not measured. A mount with a quiet open file keeps a call open, with its pings, for each such set, and repeats it each minute and whenever its list changes, four times a second at most.
A node holds up to 16,384 of those calls. Beyond that it says `Busy`, and those mounts only poll.

**What is left** is in [limits.md](../../docs/limits.md): in an outage `sendfile` cannot be made to wait, so it ends at the last known length.
