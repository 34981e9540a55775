# 222: a rename that lost a race blamed its target

**Showed.** `rename("a", "b")` gave `EISDIR`, though `a` and the directory `b` never existed together.

**Cause.** The kernel compares its lookups of the source and the target, which were answered at different times.

**Fix.** If the kernel would refuse the rename by itself, the mount looks at both names again. If either has changed it says that there is no target, so the kernel sends the rename and the cluster decides.

**Test.** `222-losing-rename-blames-its-target.py`.

**Cost.** Two more lookups for a rename that fails so. It needs the right to trace the caller, which root's mount has.
