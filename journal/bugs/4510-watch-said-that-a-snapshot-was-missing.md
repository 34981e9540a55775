# 4510: `watch` said that a snapshot did not exist

**Found by** trying `watch` on each kind of directory. `tidewater watch /.snapshots/s1` exited with 1 and "no such file or directory", which breaks E3.

**Cause.** The path is resolved by the client's own reader of snapshots. The watcher then asked a shard about that directory's id, which no shard has.

**Fix.** It refuses such a directory at once, with 2, as it refuses a client of the past. A snapshot never changes, so a watch of one has no use.

**Test.** The last lines of `watch_prints_each_batch_and_goes_on_from_a_cursor_after_every_node_was_killed`.

The same trial showed that `chmod` and `chown` of a subdirectory are no change to a watch, since a listing has only a subdirectory's id. finding.md had promised "other attributes" for every name, and now says so.
