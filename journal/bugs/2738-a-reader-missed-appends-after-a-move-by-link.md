# A reader missed appends after a move by link

**Found by** a tester of the mount's fixes. The review of f470ff93 had it as a lead.

**Cause.** The reader's trail ended at the removal of the old name, and the new name's entry has another id.

**Fix.** The removal leaves a pointer to a surviving name. The mount moves the readers to that entry as it was then, which has the same bytes, and follows appends from there.

**The option that lost.** `ESTALE` at the end of such a file would fail every plain reader of a name that has been removed.

**Cost, and what is left.** The readers' pages are fetched again. The pointer is stored only after `finalize`, and only root's credential is told of it, so other mounts still miss those appends.

**Since then.** Users' mounts follow too: [3103](3103-a-users-reader-missed-appends-after-a-move-by-link.md).

**Test.** `2738-reader-misses-appends-after-a-move-by-link.py`.
