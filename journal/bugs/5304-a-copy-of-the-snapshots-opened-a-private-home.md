# 5304: a copy of `/.snapshots` opened a private home

**Found by** the review of b8b6e82a.

**Showed.** A stranger whom the cluster refused a snapshot read it in the copy that `export`, `get -r` or `cp -r` had made.

**Cause.** A snapshot is guarded by the directories that were above its source. That is no mode, so a copy dropped it. Only `backup get` knew, and only for `/.snapshots` itself.

**Fix.** `Client::access_of_copy` gives `/.snapshots` mode 700, and takes from a snapshot's top the rights of a group or of others that those directories could stop. The first alone would not do: `get -r /.snapshots DIR` leaves an existing DIR as it is, and one snapshot can be copied alone.

**Test.** `tests/regressions/export/5304-*.py`.
