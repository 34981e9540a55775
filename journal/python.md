# Python

## Forks

Data loaders fork their workers from a process that has already used the file system. A child inherits three things
that it must not use.

- **The client.** Two processes would number their requests alike under one id, and get each other's outcomes.
- **The runtime.** Its threads are gone, and its epoll set is shared, so even dropping a socket harms the parent.
- **The random generator.** `rand`'s is per thread, and is not reseeded by a fork. Siblings that each connect afresh would
  still draw the same client id, and the same file ids. With our reseeding taken out, the test in which nine processes save 130
  files found 22.

So all that belongs to a process is tagged with a count of forks, and a child neither uses nor drops what has another
count. A pid would do nearly as well, but can come again in a grandchild. The price is that a child keeps its parent's
buffers and sockets until it exits. Nothing that `pthread_atfork` could do to tidy up is safe in a process with threads.

One doubt remains. `parking_lot` has a global table, which a thread locks for a moment when it must wait for a mutex. A fork at
that moment could leave the child to hang. We have not seen it: 1,277 of 1,277 children read correctly, forked while eight threads
were reading. It cannot happen while no I/O is going on.

A pickle holds only options. An open reader is opened again by path and compared by id, since reading on in another
version would give a mixture of two files.

## A `with` block that raises

The file's own `__exit__` sees only the simplest case. `fsspec.open`, `io.TextIOWrapper`, pandas and pyarrow's
`ParquetWriter` all call plain `close()` from theirs.

| Option | Why not |
|---|---|
| Wrap each wrapper | `fsspec.open` and pandas make theirs out of our reach. |
| Discard if any exception is being handled | A `close()` in an `except` would succeed and save nothing, against P1. |
| The same, but raise | It would hide the first exception, Ctrl-C included. |
| **Look on the stack for a `with` that is unwinding** | Chosen. It relies on CPython's `WITH_EXCEPT_START`. |

The same look finds a `__del__`, and the wrappers of `io` announce their collection through `_dealloc_warn`.
fsspec's `open(compression=...)` counts on the garbage collector to close the file beneath, so there we close it ourselves.

`io.BufferedReader` would read lines faster, but when a read fails halfway it drops what it had, so a retry after
`EAGAIN` would skip bytes. Our reader moves its position only when a call succeeds.

Making missing directories was at first off by default. 66 of the 137 cases of fsspec's suite take it for granted.

## Reads

A call runs on the calling thread, without the GIL, and looks for signals every 50 ms. So a read can borrow its destination:
each stretch is copied once, into a `bytes` that Python has not yet seen, or into the caller's buffer. Ctrl-C just drops the
future. `cat` and `cat_ranges` open all their files at once, and then fill all their results at once, 256 MiB at a time.

Measured by `python/bench.py`, optimised but without LTO, on a one-region dev cluster in memory (8 storage nodes). Client and
cluster shared 16 cores with other work, at a load average near 85. So trust the ratios, and take the rates as floors.

| | One by one | In one call |
|---|---|---|
| 4 KiB ranges of a long file | 935/s | 28,900/s |
| 20 kB files | 1,285/s | 13,800/s |

| A file of 256 MiB | `cat` | `readinto` | `read`, 1 MiB at a time | `pipe` |
|---|---|---|---|---|
| MB/s | 582 | 997 | 1,043 | 376 |
