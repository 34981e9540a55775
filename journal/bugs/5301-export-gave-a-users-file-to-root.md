# 5301: `export` gave a user's own file to root, with the set-id bit

**Found by** the review of b8b6e82a.

**Showed.** A user replaced the copy of root's 4755 file by other bytes of the same length and time. The next export made those root's, with mode 4755. By a rename, a user could also be given a stranger's private file.

**Cause.** Any file of the right length and time passed for the earlier copy, and was then given the original's owner and mode.

**Fix.** A local file is kept only if it has the wanted owner and group, and no right is added to it. The first name of a hard link is held to the same, since inode numbers are reused. See [the design](../export-into-an-earlier-copy.md).

**Cost.** A `chown`, or a `chmod` that opens a file, has its bytes copied again.

**Test.** `tests/regressions/export/5301-*.py`.
