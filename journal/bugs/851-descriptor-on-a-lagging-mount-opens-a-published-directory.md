# 851: a descriptor in a lagging region can be of a directory that has been moved

**Open.** It is what is left of 785.

**Showed.** After `mv /stage /published` had returned, the west opened `/stage` to read, and `unlinkat` by that descriptor removed `/published/f`. By reading, the same follows a `cd` or an `O_PATH` open
during a cut, an `openat2`, and an `O_PATH` open by a caller that the mount may not trace.

**Cause.** Such an open is how every listing begins, and reads may be behind. A descriptor must also survive a move that comes just after its open.

**Left to try.** To check every such open would cost each listing outside the primary a round trip. To judge it at the first write, as 204 does for a descriptor that was listed, cannot tell a move just before the open
from one within a trip after it, and would refuse some writes that are right. Neither has been tried.

**Test.** `descriptor-on-a-lagging-mount-opens-a-published-directory.py`, which is expected to fail.

**Cost.** None.
