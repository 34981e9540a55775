# 6061: `export` removed a local file that was named like a draft

**Found by** a tester of the fix of [5302](5302-export-handed-old-files-to-the-next-owner.md), of which it was a regression.

**Showed.** A local `.tidewater-config` was deleted in silence when its directory gained a right.

**Cause.** The drafts of killed runs are removed then, or they would keep the directory closed. A draft was known by the prefix and any six letters.

**Fix.** A draft's name is `.tidewater-draft-` and 16 random characters. One of an earlier release now counts as local, and is named.

**Test.** `tests/regressions/export/6061-*.py`.
