# 117: a held version could not be restored once its directory was removed

**Showed.** Its blocks were kept, but no path led to it.

**Cause.** The directory's rows were pruned, and every read of a pruned time was refused.

**Fix.** A removed directory is kept while it has held versions, and its name in its parent is held until then. A lookup at a pruned time gives a version that is still there. `restore --at` makes the missing directories again, also within the retention period.

**Test.** `117-held-version-cannot-be-restored-without-its-directory.py`, `replacements::a_held_version_can_be_restored_after_its_directories_were_removed`.

**Cost.** With several regions, the name of every removed directory outlives its retention by a round of pruning for each level below it. Store: a count for each directory with held versions. Protocol: `AreKept`.

**Limit.** It takes `--at`, with a time at which the directories had that path. For one that was moved, see [1153](1153-held-version-in-a-moved-directory.md). For a credential of one user, see [821](821-user-cannot-reach-a-held-version.md).
