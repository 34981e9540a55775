# `mv` published a prefix after the spool had no inode

**Found by** the review of f470ff93.

**How it showed.** A stream failed for a spool without free inodes. After a restart of the mount, `mv tmp final` put the saved part in place of a good file.

**Cause.** The mark of an incomplete file was written once, and a failure was only logged.

**Fix.** It is tried again every two seconds, and as the mount ends. That costs nothing while all is well.

**What is left.** A mount that is killed first leaves no mark, and a mount with another spool never sees one. A mark in the cluster would mend both, but needs a new stored field, and a write at the very time that writes fail. Not built.

**Test.** `1927-mv-publishes-a-prefix-after-the-spool-had-no-inode.py`.
