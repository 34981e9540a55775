# 2537: `cp -r` of links destroys the files that they lead to

**Found by** a tester of the clients.

**How it showed.** `cp -r /work /data` replaced `/data/input` by a link to itself, and exited with 0.

**Cause.** A link was saved over whatever had its name.

**Fix.** `cp`, `put` and `get` refuse a link that leads to the file which it would replace. `mv` stays a `rename`.

**Options that lost.** The shard cannot decide it, since a link's path can cross any shards.

**Cost.** Up to two lookups for each link.

**Test.** `2537-cp-r-of-links-destroys-the-files-that-they-lead-to.py`.
