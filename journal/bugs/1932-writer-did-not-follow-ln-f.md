# A writer did not follow `ln -f` and `rm`

**Found by** the review of f470ff93.

**How it showed.** After `ln -f log log.1; rm log`, the log's writer got `EPERM` for good.

**Cause.** `ln -f` links to a passing name and renames that. The draft remembered only the name of its last link.

**Fix.** It remembers all the names that this mount has linked it to, and follows their renames. Asking the cluster for a file's other names would also cover links by other mounts, but no call gives them.

**Cost.** A rename of a linked name goes through the mount's drafts.

**Test.** `1932-writer-does-not-follow-ln-f-and-rm.py`.
