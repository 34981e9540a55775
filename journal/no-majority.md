# A primary that answers, but has no majority

## The problem

The other regions refused writes once no node of the primary had answered for 1.5 s. An audit killed two voters of three. The third went on
answering, so a `mkdir` on a mount in the west hung for its whole timeout of 30 s, and the kernel made `ls` in that directory wait with it.

## What counts as a sign of life

| Option | Against it |
|---|---|
| Most of a set answer | Two that answer are no majority if one is unproven. |
| The group in question has a leader | Each slow election of one group in hundreds would cause refusals. |
| **Some group of the set has a leader** | It is noticed later by the time that a follower takes to miss its leader. |

The reply to each report of a region's mark names the groups whose leader the node knows. Groups, not sets, so that it stays true while groups
move to other nodes. Reports go to five nodes in turn, which is too seldom for each of many sets, so a set that has not been heard of for half a second is asked
out of turn. A node that knows no leader holds its reply until the next report is due, so that refusals end as soon as there is one.

On real processes, on a busy machine, that `mkdir` now ends after 2.0 to 2.1 s and the `ls` with it, and later writes are refused at once.

## Which sets a write needs

We first meant to work out the shards that a transaction touches, which cannot always be known beforehand. It is not needed. A write from another
region is answered only when that region's mark has passed it, and the mark waits for every shard. So it needs every set. Chores and
calls to the registry do not wait for the mark, and need only their own.

## In the primary region

Nothing is refused early there. Its reads need the same majority, so a refusal would free a directory only for calls that then wait themselves, and
a job that sits out a short outage today would fail. With several sets that is not the whole truth: a write that waits for a lost set holds up a mount's reads
in a directory whose own set is well. That is left as it is.
