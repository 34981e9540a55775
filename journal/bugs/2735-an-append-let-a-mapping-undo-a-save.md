# An append let three more kinds of writer undo a save

**Found by** a tester of the mount's fixes. The fix of [2548](2548-append-let-an-update-undo-a-save.md) missed a mapping, an `O_WRONLY` open that had not written, and the opens of an empty file.

**Fix.** All opens but streams are left behind, from an empty version too, and pages that are written back through one are refused.

**The option that lost.** Failing the draft at such a page would end its log too.

**Cost.** The mapping hears of it only from `msync` or `close`, and its pages are not kept as an unfinished version.

**Test.** `2735-append-lets-an-outdated-mapping-undo-a-save.py`.
