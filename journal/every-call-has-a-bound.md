# Every call has a bound

## The problem

Only writes passed a gate, and only at their first node. Three collapses of 0.3.0 went round it: [5001](bugs/5001-a-healed-cut-took-the-primary-down.md), [5002](bugs/5002-one-readers-syncs-took-the-primary-down.md) and [5005](bugs/5005-moves-onto-one-name-spent-their-turns-on-expired-requests.md). Each had the same four parts:

- A call was charged for its message alone. A `CatchUp` has none, and voters grew by 3 GB.
- A node passed a user's call on under its own name, so the next node knew no user.
- Each layer tried again: the client, its node over all voters, and the voter over each set.
- Work was done for callers who had left.

## The design

| Rule | How |
|---|---|
| Every method has a bound | `protocol/src/bound.rs` lists each under one of seven kinds. The match has no default, so a new method does not compile until it is listed |
| A call is charged for its memory | Its message, the size of its handler's future, which the router knows from the type, and an allowance for its kind. A metadata node's room for those grows with its cache, from 96 MiB |
| It counts against its user at the next node too | A handler runs with its user in a task-local, and each call that it makes to a metadata node names that user at the end of its payload. The callee keeps a second share for each user, for calls that were passed on |
| A write passes its leader's gate too | By the user whom it names, so that also works for a host's users and from nodes of 0.3.0 |
| One layer retries | A node that says "busy" has answered. So has a voter that fails a `CatchUp`, since it has tried every node itself. A node still goes on to the next when one cannot be reached, or is behind |
| Detours are not repeated in vain | A go-between that is out of touch with a leader too is left alone for 500 ms: with a set down, `PassOn` fell from 4,109 calls in 5 s to under 400 in the simulator. A client in a cut asks the other nodes four times a second, and not for each refused write |
| One question for all callers | `SharedQuestion`, for the primary's time and for the coordinator's |
| What was given up takes no turn | A write in the gate's line, or a listing that waits for its first turn, is dropped once its caller has hung up. An expired write skips the checks of its paths and blocks, and an expired transaction its locks |

Room for what is passed on is apart from the room for a node's own clients, and so is the leader's gate. A call keeps its place at the first node while it waits for the second. With one pool for both, two voters could each be full of calls that wait for the other.

A connection charges its calls once for each batch. With handlers counted, a batch of empty calls could overshoot by a gigabyte, as the first run of the new test showed. So each call now counts those before it in its batch.

## Not chosen

- **A count of open calls for each method and user.** It needs a figure for each of 200 methods, and none of those says anything of memory. One allowance in bytes for each kind gives a count too: a user's smallest share holds 190 surveys.
- **The user in the frame's header.** That is a new wire, and no rolling upgrade. A field in each message would be forgotten in the next one.
- **To charge each call that a handler makes, as it makes it.** That is more exact, but refuses work halfway, which wastes what has been done.
- **To drop every handler whose caller has hung up.** Handlers are written to run to their end, and a write's must.

## What it costs, and what it leaves

- A user's calls take one more allocation. A host's and an administrator's take none.
- Users are named to the next node only from format level 3, since 0.3.0 would not find the clock in such a payload.
- A host's calls, other than its writes, count against all clients together, as before. Its credential speaks for every user.
- The allowances are estimates.

## Tiny pools in the simulator

In the seeds from 11,000,000,000 each pool of each process holds one item, two, or its usual number. After the faults every pool must be seen whole, and the cluster must make no call that is work for 2 s, both within 90 s.
`simulated/cramped.rs` plants a leak, a deadlock and a call that is repeated without end, and sees each caught.

The pools are both write gates, the share of calls that were passed on, the coordinator's two queues, the reads that fetch, the steps of listings, a client's memory for uploads and read-ahead, a disk's turns and queues, and the memory of couriers and repairs.
The clients' share is watched and not shrunk, since long polls would fill it. The queues of consensus and the allowance of chores are left out.
