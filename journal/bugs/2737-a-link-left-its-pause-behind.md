# `ln` of a busy log stalled its writers

**Found by** a tester of the clients.

**How it showed.** After `tidewater ln` and the removal of the link, every save of the log waited for ten seconds.

**Cause.** [The fix of 2413](2413-changes-of-a-busy-file-never-succeeded-from-afar.md) pauses the source's saves. A link does not end that pause, and the command exited before the release had been sent in the background.

**Fix.** The link waits for the release, however it ends. The mount and the gateway, which also pause, outlive theirs.

**Cost.** One more round trip for a link that was overtaken.

**Test.** `2737-ln-of-a-busy-log-stalls-its-writers-for-ten-seconds.py`.
