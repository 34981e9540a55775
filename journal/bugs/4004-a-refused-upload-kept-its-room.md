# 4004: a refused upload kept its room

**Found by** running outside programs against a quota.

**Showed.** Twelve S3 puts that a quota of 40 MiB refused left 362 of a region's 384 MiB taken, with an empty tree. Other users then got `ENOSPC`. Pipes, `cp` onto a mount and one `put` larger than the region did the same. `status` advised removing files, and nothing showed what held the room.

**Cause.** A writer uploads until it cannot fit, and only the sweep erased unsaved blocks, after a day.

**Fix.** There are three parts. [Giving up an upload](../giving-up-an-upload.md) has the design.

- A writer that drops an unsaved upload fences it, and has its spans erased.
- `Writer::expect` refuses a file whose length is known before its first byte, if it cannot fit in its quotas or the region. `put`, `import` and S3 call it.
- `df`, `status` and the metric `disk_unsaved_bytes` show the room that unsaved uploads take.

**Left.** These still wait for the sweep, and show as unsaved: the upload of a writer that is killed, or whose save has an unknown outcome; one that a mount has taken over from an earlier mount's note, since a note has no key; and one that a stream's note named during an outage.
A mount whose spool had no room for a copy keeps the upload for as long as its unfinished version waits.

**Tests.** `4004-refused-uploads-keep-their-room.py`, `4004-unsaved-bytes-are-shown-nowhere.py`, and in the simulator's `keeper/reaping.rs` those that begin `an_upload_` and `only_its_writer_gives`.
