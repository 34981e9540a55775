# 1305: a long `get -r` lost its instant, and gave a false reason

**Showed.** A copy was stopped for longer than the retention, and a directory that it had yet to reach was removed. It exited with 75: "the node has not caught up".

**Cause.** Nothing told the cluster of the walk. The client took any pruned instant for the lag of its region.

**Fix.** Every snapshot view [holds its instant](../holding-an-instant.md). If the instant is pruned all the same, and the view is older than the retention, the error is `InstantLost`, with exit code 1. A younger view can only have been given an old instant by a lagging region, and still says "retry".

**Test.** `long_walks.rs`, in the simulator. `a_pruned_instant_is_a_definite_no_only_for_a_caller_that_named_it` used a snapshot for the instant that nobody named, and now uses the next page of a listing, which holds nothing.

**Cost.** None for a walk of under 250 ms. A longer one sends two calls, and one more a minute.
