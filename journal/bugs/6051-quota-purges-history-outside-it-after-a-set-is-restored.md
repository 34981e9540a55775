# 6051: a quota purges history outside it after a set is restored

**Found by** a tester of the operator's tools.

**Showed.** `/scratch/job` is moved to `/keep/job` after the backup, and its set is restored. A file that is saved and removed there later cannot be restored after `quota purge /scratch` (W4, W7), and a larger put gets "quota exceeded".

**Cause.** As in 6049, the directory's shard has its old label, and the pass does not mend it.

**Fix.** That of [6049](6049-quota-does-not-count-a-directory-after-a-set-is-restored.md). No write purges any more (4141), and a shard purges nothing while it is in the pass.

**Test.** `6051-quota-purges-history-outside-it-after-a-set-is-restored.py`.
