# 1504: an open overtook the release of the last one

**Showed.** With each release held up for up to 400 ms, the model's seeds 30 and 37 disagreed. A process opened a file to append, closed it, and opened it to update. Its private writes were then saved by a read, or by `ftruncate`, as a log's are.
We have not seen it without that delay, but a thread need only lose its core between the two calls.

**Cause.** The kernel queues the release before the close returns, but eight threads take requests. The next open's lookups ran while the release waited on another thread, and joined the draft that should have ended.

**Fix.** A lookup of a name that has drafts first waits until each other such thread is asleep, or has dispatched the request that it had. It reads their states from `/proc`.

**Not chosen.**
- To wait for all lower request numbers. The kernel leaves gaps, and promises no order.
- To let one thread at a time take a request. That costs every request a wake-up.
- To search for the draft's descriptors. Any process may have inherited one.

**Test.** `it_waits_for_a_runnable_thread_from_its_first_request_until_that_dispatches_or_sleeps`. With every release held up, seed 37 failed 3 runs of 3 before, and none of 3 after.

**Cost.** Up to seven reads of `/proc` for such a lookup. Other lookups look into two tables.

**Left.** A thread was not known before its first request, and one that slept on a mutex with its release in hand was not waited for. That became [3420](3420-a-new-mounts-first-release-was-overtaken.md).
