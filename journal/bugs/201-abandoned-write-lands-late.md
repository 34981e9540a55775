# 201: a save that had timed out overwrote a later one

**Showed.** The kernel delivered a request half a minute after its client had given up. The shard applied it over a newer version that the same mount had saved and read back.

**Cause.** A request was good for ten minutes, and nothing ordered it against later writes.

**Fix.** Each request has a `not_after`: two seconds (more while writes are slow), and never past the call's timeout. Later than that its logged outcome is "too late",
and a client that still waits sends a new request. That covers another process, such as a command that is run again. Within one client, a write first fences those that were given up or dropped
and are not yet past that time: it cancels them, or, if their group does not answer within a second, has itself logged after that time (`client/src/abandoned.rs`). Closed connections are also reset, so the kernel drops what is unsent.

**Test.** `201-timed-out-save-overwrites-a-later-one.py`, `late_requests` in the simulator, and `a_request_that_comes_too_late_never_runs`.

**Cost.** The wire and log formats of `Mutate`. One more round trip for a write that outlasts two seconds, and up to three seconds for the first write after one was given up.

**Limit.** Between two processes the order rests on the first one's reckoning of cluster time, and on its having waited: one that is killed, or gives up early, leaves a request that is good for its two seconds.
Those are cluster time, which stands still in an outage, so a request that was sent in one is good for longer. Both end with an unknown outcome or none, and such a write may take effect at any later time without breaking a promise.
