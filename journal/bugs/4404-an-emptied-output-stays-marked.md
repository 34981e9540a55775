# 4404: an output that was cut short cannot be moved even after `truncate -s 0`

It came with the fix of 3161, and brings back 3505, which that page lists.

**Showed.** After `daemon > app.log` and a restart of the mount, the next mount cannot move `app.log`, so rotation gives `EPERM`. It still does after `truncate -s 0` and new lines by `>>`, when none of the old bytes is left.

**Cause.** A save takes the mark off only if it overwrites the file, as after `O_TRUNC`. That of an `ftruncate` follows the old version.

**Fix.** A draft that truncates a marked file to nothing takes the mark over, once that is saved. It then announces the end as an output's own draft does, with the same retries and note.

**The option that lost.** The shard could clear the mark at any save that leaves the file empty. That misses `ftruncate` and a write in one save, and old logs would replay to another state.

**What is left.** A marked file that is empty already is not changed by `truncate`, and keeps its mark: its job may still be running. `>` writes it anew.

**Test.** `4404-an-emptied-output-stays-marked.py`.
