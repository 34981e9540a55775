# 5420: the rewrite of a file that is named like its directory did not wait

**Found by** the review of b8b6e82a.

**How it showed.** With `--wait-for-primary`, an open of `model/model` got `EROFS` at once.

**Cause.** A file whose name is also in the middle of the path may end the call with `ENOTDIR`, so its lookup asked the primary.

**Fix.** If the lookups spell out the whole path, the file is at its end, and the open waits as any other.

**Cost.** None.

**Test.** `5420-rewrite-of-a-file-named-like-its-directory-does-not-wait.py`.
