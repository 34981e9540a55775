# 5417: a waiting `chmod` stopped the file's readers

**Found by** the review of b8b6e82a.

**How it showed.** With `--wait-for-primary`, every `SEEK_END` on the file hung for the whole cut.

**Cause.** The call waited with the inode's lock, which Linux also takes for that seek.

**Fix.** A change of a saved file by a path is sent back with `ESTALE`, and waits in a lookup of its second walk.

**Cost.** A change by a descriptor that only reads has no second walk, and gets `EROFS` at once.

**Test.** `5417-waiting-chmod-stops-the-files-readers.py`.
