# Counting calls

A lookup costs a server about 5 µs, so counting it must cost a few tens of nanoseconds, and share no cache line.

| Way | Why not, or why |
|---|---|
| A metrics library's global counters | Every thread writes the same lines, and globals would join the nodes of one simulation. Not built. |
| Counters for each connection | 18,000 connections with a histogram for each method, to be walked at each scrape. Not built. |
| Timing one call in 16 | A method that is called once a second would have no slowest 1% for half an hour. Not built. |
| **Tallies for each thread, and the clock read once for a batch** | Chosen. Every call is counted. |

A connection already handles calls in turns: it reads what has arrived, and then sends all the answers together. So it
reads the clock once at each end of a turn. That is also the truer wait, since no answer leaves before the turn ends. What it cannot
see is the time that a call spent in the socket, which is where a node that is short of cores keeps them.

Writes by shard cost nothing: they are the index of the shard's log. Reads by shard are a plain store to the thread's own array.

## What it costs

One `perf record` of three voters at 170,000 lookups a second, on a machine that was busy with other work (23,000 samples):

| | Share of the servers' time |
|---|---|
| the tallies | 0.31% |
| reads by shard | 0.44% |
| every reading of the clock, those that were there before too | 0.56% |

That leaves out what was inlined into the session: a longer ticket, and one push. There was no run without counting to compare with.

## The monitor is a client

`/metrics` could have read the node's memory. It makes calls to the node instead, over TLS, with the node's own credential.
So the servers know nothing of HTTP, the simulator runs the same counting without it, the console gets the same figures by the
same call, and a health check fails when calls fail.

A scrape asks for `Status`, which reads each replica, and so has a follower apply entries at once for the next 2 s
([applying](applying.md)). At a scrape every 15 s that is a small part of the time. An open console does it all the time.

## Who makes the calls

Nothing named the user, machine or directory behind a flood. There are 40,000 machines and tens of millions of directories, so exact counts are too large.

| Way | Why not, or why |
|---|---|
| Sampling one call in 64 | A cluster with 100 calls a second would show noise. Not built. |
| Dropping the lower half of a full table | A busy key that comes late is dropped each time, since those that stay keep their counts. Not built; the unit test has that case. |
| **A Misra-Gries summary for each thread and second** | Chosen. A full table takes its median off every weight, in one pass for 256 new keys. The calls since a key was taken in are kept beside its weight, so no rate is too high. |

A thread's four seconds take at most about 0.5 MB. Nothing ticks: a second's slot is emptied by the first call that finds it old.
A shard knows a directory's parent and not its name, so the client lists the parents to find the paths. To keep names in the summaries would have cost an allocation for each new key, and calls by a handle have none.
