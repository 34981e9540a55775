# 845: `sendfile` sees an append late after a long quiet

**Open.** It is what the fix of 832 leaves.

**Showed.** `sendfile-lags-after-a-long-quiet.py`, which is expected to fail. After 45 s without growth, `sendfile` said for over a second that a file had ended. The lag is a sixteenth of the quiet time, and a minute at most. No byte is wrong.
A descriptor that shows a draft is not polled at all, so by reading it sees an append only after somebody's `read` or `fstat`.

**Cause.** At the end of a file `sendfile` and `splice` send the mount no request, so it has to poll, and it cannot tell their descriptors from any other that stays open, such as a library's.

**Not tried.** To poll every open file each second would cost 800,000 lookups a second at 40,000 idle mounts with 20 open files each. The other way is for the cluster to tell mounts of appends, which is a new protocol.
A `read` or an `fstat` finds the new length at once.
