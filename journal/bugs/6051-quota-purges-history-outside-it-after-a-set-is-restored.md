# 6051: a quota purges history outside it after a set is restored

**Open.** No fix has been tried.

**Found by** a tester of the operator's tools.

**Shows.** `/scratch/job` is moved to `/keep/job` after the backup, and its set is restored. A file that is saved and removed there later cannot be restored after `quota purge /scratch` (W4, W7), and a larger put gets "quota exceeded".

**Cause, by reading.** As in 6049, the directory's shard has its old label, and the pass does not mend it.

**Fix left to try.** Have the pass give each directory the labels and the parent of the directory that lists it. Purge nothing for a quota until then.

**Test.** `6051-quota-purges-history-outside-it-after-a-set-is-restored.py` is expected to fail.
