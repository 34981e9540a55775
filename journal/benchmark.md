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
