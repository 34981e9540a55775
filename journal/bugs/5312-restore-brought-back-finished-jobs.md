# 5312: `restore` after `rm -r` brought back files that had been deleted before

**Found by** the review of b8b6e82a.

**Showed.** A worker on a mount listed a queue and deleted each finished job. After `tidewater rm -r`, `restore` brought those back too.

**Cause.** A mount marks such deletions as maybe part of an `rm -r`, and those were chained back to a pause of 30 s even behind a removal that marks all it takes.

**Fix.** Once a marked removal has been met, in the directory or as its own entry, such a deletion counts only if its run is known to have been interrupted. The others are named, with exit code 1.

**Left.** `tidewater rm -r` of a directory that is empty already marks nothing, and looks like the second run of an `rm -r` on a mount. That needs a mark on the directory's own removal.

**Test.** `tests/regressions/restore/5312-*.py`.
