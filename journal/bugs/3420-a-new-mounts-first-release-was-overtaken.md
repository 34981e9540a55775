# 3420: on a new mount, a file's release was overtaken, and a writer got `ESTALE`

**Found by** a full run of the tests on a busy machine. A writer of `racing_replacements_never_mix` got `ESTALE` once, and never in 60 runs of that test alone, nor in thousands of racing rewrites on mounts that had been up for a while.

**How it shows.** A process writes a file and closes it, and then two of its children each rewrite it. They should be strangers to each other, and the last to close should win. Instead they share one file: their parent sees their unsaved bytes, and one of them can get `ESTALE` from its close.

**Cause.** The kernel tells a mount of a last close by a *release*, after the close has returned. Until the mount has seen that, the parent counts as a writer, and its children join its draft. When one child closes, the other's further writes become an update of that version, which fails if a third writer has saved meanwhile.

The fix of [1504](1504-an-open-overtook-a-release.md) makes a lookup wait for any thread that may have a release in hand. But it knew a thread only after that thread's first request. A mount has eight, and the test's first release is among the mount's first requests. That is why a long run never showed it.

**How we found it.** We first held the release back, by leaving the parent's descriptor in a socket for 30 ms. The test's workload then gave `ESTALE` at a close in three runs of three.
We then started 349 mounts of the unchanged program, with some of their threads at the lowest priority on a busy core, and wrote three files on each. A child joined its parent's closed draft 6 times, always at a mount's first file.
The failed run left no trace that could prove this to be its cause. We found no other by reading.

**Fix.** The mount finds those threads by their names in `/proc` (`dispatchers.rs`). It also waits, for up to 500 ms, for one that sleeps on a mutex, which was the other case that 1504 had left.

**Cost.** A lookup of a name that has drafts makes up to 14 reads of `/proc`, where it made 7.

**Tests.** `it_waits_for_a_runnable_thread_from_its_first_request_until_that_dispatches_or_sleeps` and `it_waits_a_while_for_a_thread_that_sleeps_on_a_mutex`. The trial with new mounts showed no such join in 248 mounts after the fix, nor in 1,122 with an earlier form of it.
