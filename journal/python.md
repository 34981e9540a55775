# Python

## Forks

Data loaders fork their workers from a process that has already used the file system. A child inherits three things
that it must not use.

- **The client.** Two processes would number their requests alike under one id, and get each other's outcomes.
- **The runtime.** Its threads are gone, and its epoll set is shared, so even dropping a socket harms the parent.
- **The random generator.** `rand`'s is per thread, and is not reseeded by a fork. Siblings that each connect afresh would
  still draw the same client id, and the same file ids.

So all that belongs to a process is tagged with a count of forks, and a child neither uses nor drops what has another
count. A pid would do nearly as well, but can come again in a grandchild. The price is that a child keeps its parent's
buffers and sockets until it exits. Nothing that `pthread_atfork` could do to tidy up is safe in a process with threads.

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
| **Look on the stack for a `with` that is unwinding** | Chosen. It relies on CPython's `WITH_EXCEPT_START`, and does not see an `async with`. |

The same look finds a `__del__`, and the wrappers of `io` announce their collection through `_dealloc_warn`.
fsspec's `open(compression=...)` counts on the garbage collector to close the file beneath, so there we close it ourselves.

`io.BufferedReader` would read lines faster, but when a read fails halfway it drops what it had, so a retry after
`EAGAIN` would skip bytes. Our reader moves its position only when a call succeeds.

Making missing directories was at first off by default. 66 of the 137 cases of fsspec's suite take it for granted.
