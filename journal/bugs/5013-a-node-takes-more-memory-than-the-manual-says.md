# 5013: a metadata node takes more memory beside its cache than the manual says

**Half open.** Open calls are charged now. What a steady load of creates takes is not explained.

**Found by** the review of b8b6e82a.

## Open calls

**Showed.** Under a flood of `sync`, voters grew from 0.1 to over 3 GB.

**Cause.** A call was charged for its message, and not for its handler. The room for calls was 2 GiB, whatever memory the node had.

**Fix.** [Every call has a bound](../every-call-has-a-bound.md), and [5002](5002-one-readers-syncs-took-the-primary-down.md). In the same flood the largest voter took 144 MB and the largest learner 178 MB, in one run of a debug build.

**Cost.** With a `cache` under about 3.6 GiB there is less room than before, so a burst is told to retry sooner.

**Test.** `a_call_is_charged_for_what_its_handler_holds`.

## A steady load of creates

**Shows.** deployment.md says 110 to 190 MB beside the `cache`. These are runs of b8b6e82a with `bench op create`, one each, on a busy host. The figures are anonymous memory.

| Voters | `cache` | Creates a second | Seconds | Most memory | Threads of tokio |
|---|---|---|---|---|---|
| three, in one run | 16, 64 and 128 MB | 12,000 | 110 | 463, 553 and 682 MB | not counted |
| one | 16 MB | 12,000 | 45 | 450 MB | 103 |
| one | 16 MB | 6,000 | 45 | 187 MB | 33 |

It grows by about 5 MB a second for the first 70 s. It had not fallen 13 s after the load, although such a node gives freed memory back after 100 ms.

**Tried.** No fix.

- By reading, it is not the log's recent entries, the stored outcomes or fjall's old memtables. Each of those is bounded or freed.
- In a profile of page faults, new pages were first touched by handlers' futures (63 MB) and by flushes on blocking threads (`Changes::add_to` and `DiskStore::commit`, 83 MB). Both are short-lived.
- A run with mimalloc told to keep no full pages was overloaded, and showed nothing.

**Left to try.** The guess is that the memory is free, but stays in the heaps of a hundred blocking threads, each of which has once made a flush. Count live bytes in the allocator to tell. If so, flush on one thread.

**Test.** `5013-node-takes-more-memory-beside-its-cache.py` is expected to fail.

**On many machines** a crowd made each node take about 500 MB beside its `cache`, and [the job collapsed](../where-the-time-goes.md#with-little-memory) under a limit that left less. What holds that memory is not known, and no test has a crowd.
