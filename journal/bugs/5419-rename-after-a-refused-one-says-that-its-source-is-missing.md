# 5419: a rename said `ENOENT` of a source that was there

**Found by** the audit of b8b6e82a.

**How it showed.** Once, under `--cache`. The same thread had just been refused a rename of `a/x` onto the directory `b/x`, and then tried the other way round. It repeats every time with descriptors of the directories, on a default mount too.

**Cause.** Linux refuses such a rename by itself, so its lookups stayed as the thread's walk. Both paths end in one name, so the next source was taken for a target. A target whose source has changed is hidden, to leave the answer to the cluster.

**Fix.** A lookup that will make Linux refuse the rename ends that walk.

**Cost.** None.

**Test.** `5419-rename-after-a-refused-one-says-that-its-source-is-missing.py`.
