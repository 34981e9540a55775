# 1025: `rm -r` of several paths misjudged which lie within which

**Showed.** (1) Outside the primary, after `rm -r /link/f /d` by a new link into `/d`, `restore /d` left `f` out and exited with 0.
(2) After `rm -r /link/f /link`, a restore of the link's target, removed later, brought `f` back. (3) With a path 150 directories deep, Python's `rm` took 14 s, and with 1,000 it had not ended after four minutes.

**Cause.** All are in the fix of [941](941-restore-after-one-rm-of-many-paths.md). The command compared ids in its region's past, and still compared the spelling too. Each step up was a longer path of `..`, walked from its start.

**Fix.** The command catches up first, and goes by ids alone. `Client::directories_to` gives all the directories above a path from one walk.

**Test.** `1025-restore-after-one-rm-of-paths-with-links.py`.

**Cost.** Outside the primary, one more round trip for an `rm -r` of paths in several directories.
