# 5204: files expired outside their policy after a replica set was restored

**Found by** the review of b8b6e82a.

**Showed.** `/scratch/job` was moved to `/keep`, and its replica set was then restored from an earlier backup. It was listed in `/keep` alone, and its files expired by the policy of `/scratch`.

**Cause.** Expiry climbed by each directory's own parent pointer, and never asked whether that parent lists it.

**Fix.** Each step below the deciding directory is confirmed by the parent's entry, and nothing is removed unless all are. `policy show` and `sync --contents PATH` go down by the entries.

**What stays.** Its files do not expire until [the pass has mended its place](6042-directories-kept-an-old-label-after-a-restore.md). If the former parent's set is restored too, both parents list the directory, and the policy of one of them holds.

**Cost.** As in [5202](5202-a-renamed-directory-kept-its-age.md).

**Test.** The regression script 5204.
