# A child's lock let its parent's outdated update undo a save

**Found by** a tester of the mount's fixes.

**Cause and fix.** As in [2731](2731-a-siblings-lock-moved-a-reader.md). An open that is left behind gets `ESTALE` for a change at an offset.

**The option that lost, and what is left.** Refusing every such open would break `flock FILE command`, where the command writes through a descriptor that it inherits. So an exclusive grant takes along the opens of a process that has read through none.

**Cost.** Such a command gets `ESTALE` if the descriptor had read an earlier version. `flock 9` on that descriptor works.

**Since then.** That rule took along too many, which is mended as [3102](3102-a-lock-moved-a-relative-that-had-not-read.md). A mapping's claim had the same fault: [3101](3101-a-childs-first-touch-moved-its-parent.md).

**Test.** `2736-childs-shared-lock-lets-an-outdated-update-undo-a-save.py`.
