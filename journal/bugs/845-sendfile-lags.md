# 845: `sendfile` sees an append late after a long quiet

**Open.** It is what the fix of 832 leaves.

**Showed.** `sendfile-lags-after-a-long-quiet.py`, which is expected to fail. After 45 s without growth, `sendfile` said for over a second that a file had ended. The lag is a sixteenth of the quiet time, and a minute at most. No byte is wrong.
It also says so while an outage keeps the mount from learning the new length, or the last byte. The length of a draft is polled only once the kernel has cached a page of it.

**Cause.** At the end of a file `sendfile` and `splice` send the mount no request, so it has to poll, and it cannot tell their descriptors from any other that stays open, such as a library's.

**Failed attempts.**

1. A look at every open file each half second, as a retention of 2 s brings about. With 20 open files the lag was 0.7 s at most. With 900 it was still 3.5 s, at the mount's limit of 256 lookups a second.
   And by counting, 40,000 idle mounts with 20 open files each would ask for about 1,200,000 lookups a second, three times what that many clients have been served. That outage is worse than the lag.
2. `O_DIRECT` on a quiet descriptor, which the mount can set as for 710. It was set by hand here. `sendfile` then asks, and saw each append after 45 s of quiet. But the mount hears nothing of cached reads, so a file that is in
   heavy use looks quiet too. Random reads of one fell from 94,000 a second to 1,800, and programs see the flag.
3. A `fanotify` permission event, tried by hand too. One comes for a `sendfile` at the end of a file, but only if the mark was there before the open. So every read of every file would wait for the mount.

What is left is for the cluster to tell mounts of appends. That is a new protocol, and could not help in an outage. A `read` or an `fstat` finds the new length at once.
