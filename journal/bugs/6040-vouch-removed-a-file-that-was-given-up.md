# 6040: `vouch` removed a file whose last append had been given up

**Found by** a tester of the operator's tools.

**Showed.** A region died with uncopied writes, and was retired with `--lose-files`. After a later power cut, a plain `vouch` removed those files from the tree. Their last readable versions were then purged, and `status` stopped telling of them.

**Cause.** After a `vouch` the pass looks for files that a restored backup lists though they were purged, and takes "no disk has it, and no loss is noted" for a purge. It does not ask retired regions, and a copy that never arrived is in no list of losses.

**Fix.** A record that was written in a region which is now retired never counts as erased.

**Cost.** If such a file really was purged, and a backup then lists it again, it stays listed and is reported as lost. That is the safe side.

**Test.** `restore/6040-*.py`.
