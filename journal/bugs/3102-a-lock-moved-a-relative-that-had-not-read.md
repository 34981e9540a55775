# 3102: a lock moved a relative's descriptors that had not read yet

**Found by** a fixer of the mount, in what [2736](2736-a-childs-lock-let-an-update-undo-a-save.md) had left.

**How it showed.** A parent had a file open to write and to read, and had called only `fstat`. Another client rewrote the file, and a child locked an open of its own. The parent then read the new bytes up to the old length, and its outdated update could go into the new version.

**Cause.** For the sake of `flock FILE command`, an exclusive grant took along every relative that had not read.

**Fix.** It takes such a process along only if the holder has inherited all of its descriptors of the draft, which `kcmp` shows (`draft/bystanders.rs`). A writer also goes along with its ancestor's lock, and with any claim, since its mapping must share the holder's pages.
If the mount cannot look into the holder, the old rule stands: nothing then tells a command under `flock` from a bystander.

**Cost.** A few reads of `/proc`, only when a grant meets both a rewrite and a relative's open. Such a relative now gets `ESTALE` for a write at an offset.

**Test.** `3102-relatives-lock-moves-a-descriptor-that-has-not-read.py`.
