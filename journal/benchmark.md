# A benchmark that can be trusted

## The problem

Versions are compared by it, so two runs must do the same work. It must catch a wrong answer and never raise a false alarm, with
regions lagging and outcomes unknown. And one run must span many machines that share nothing but a seed.

## What was chosen

**Sizes by even spacing, not by chance.** In `bulk.toml` the hottest of 400 files gets about 6% of the reads, and a size drawn at
random is 64 times the median once in a hundred. One such draw would decide the run. So the file of rank *n* takes the quantile at
the *n*th point of the golden-ratio sequence. The mix is spread the same way, which also keeps each job's stock of files steady.
This is arithmetic; random sizes were not run.

**Nothing is remembered that can be computed.** Paths, sizes and bytes come from a file's number, and its mtime is a hash of it, so
any machine can tell that an answer is about the right file. Only ids, which writers draw, are kept in a table.

**One owner for everything that changes.** The other choice was to let jobs race and check the history afterwards. That is the
simulator's work, and it would not keep up with a million calls a second. Here a job takes a file out of its ledger before
touching it, so every definite no is wrong, and an audit at the end finds what no single answer shows.

**Directories are moved beside the tree, not in it.** A part on another machine could not know where a directory of the tree had
gone. So each process has 64 of its own, and its clients keep them cached with 1% of their stats. The cost of a move on the servers
is the real one, since every shard takes part. The cost to clients' caches is that of those 64 only.

**A runtime for each thread**, with each client on one of them, so that no call crosses threads. The first version made a job's
initial files from whichever thread was free, and `bench op move-hot` spent 19 s in the kernel; afterwards it spent 0.9 s. The store
was made faster in between, which is part of that difference.

## Measured

On a 32-core machine whose load average was 100 to 300 from other work, so these are upper bounds on cost. Making the million
files of `main.toml` took 41 and 44 s. The whole process, client and TLS included, used about 5 µs of CPU for each `lookup` at
130,000 a second, and about 19 µs for each call of `main.toml` at 45,000 a second with caches still filling. 2,000 clients in one process took
450 MiB. A million calls a second has not been driven.

## Crowds and mounts

**The parts say when they are ready.** Preparing 40,000 clients took 37 s on a busy machine, and once failed after 30 s without an answer. A start time that is fixed ahead either wastes
that long or is missed. So a part now asks for its start time, and calls before the load go on for five minutes whatever `--timeout` says.

**A flood comes from the same clients.** Further clients would be the simpler way, and work with an old binary. But they begin cold, and their report ends with the flood, so it cannot show what they
leave behind. That way is kept for a flood by another user.

**Jobs on mounts are small programs, not more mixes.** What a cache is worth depends on the order of calls: Python asks for a directory's mtime before each module, and `du` never asks twice. Shares drawn
at random would make every job look like the main one. Their sizes are guesses, and none was fitted to a trace.

**Staleness is checked.** `poll` on two mounts of TernFS, which keeps names for 250 ms, gave 63 wrong answers in 6 s with `--staleness 0s`, and none with `2s`. Moved directories caught nothing in the same setting: they are
too rarely asked for through the other mount just before and after a move.

**A closed loop measures its slowest call.** With 32 threads on one TernFS mount, moves went at 9 a second and waited 2.4 s each, so they took two thirds of the threads' time. `--verbose` shows that, and a ratio alone does not.

## What a call costs the generator

At 120,000 calls a second from 8,000 clients over TLS connections, on a busy machine and without LTO, a call cost the load about 55 µs. By the profile, 24 were the connections' tasks and their `writev`,
7 were waiting and waking, 3 were handshakes with storage nodes, and 17 were the call itself. Of those 17 the path cache took 2, routing with the failure detector and the retry budget 2, copying futures 1, and the generator's
own scheduling, paths, checks and histograms about 3. No function had over 1 µs. We take these to be misses of the processor's caches, since a quiet client's state has gone cold between its calls; there were no counters to confirm it.

We expected a task, a timer and a semaphore for each client to matter. So we tried one timer for each thread, which hands each call to a client at random, together with
ready-made path components, one lock for all prefixes in the path cache, and dating its entries in place. Side by side on one cluster, each with 1,667 clients at 20,000 a second:

| µs for each call | | | |
|---|---|---|---|
| as it is | 39.6 | 39.5 | 42.1 |
| with all four | 40.8 | 40.7 | 41.3 |

None was kept. What is left to gain is in the transport, and in keeping a client's state in fewer cache lines.

**A short run measures handshakes.** A client meets its storage nodes only when it first reads or publishes, which at 12.5 calls a second it does about every 11 s. So 40,000 clients make up to 160,000
handshakes, most of them in the first half minute. That is arithmetic; give such a run a `--warm-up` to match, or count them in.
