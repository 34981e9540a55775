# 2747: the copy of an empty directory with brackets nests it

**Found by** a tester of the clients.

**How it showed.** `copy` and `get` of the empty `run[1]` to `t` made `t/run[1]`.

**Cause.** We left directories to fsspec, which takes a pattern with one match for a file that goes into the target.

**Fix.** An empty directory is spelled out as a file is.

**Options that lost.** Spelling out every directory would repeat fsspec's rules for depths and trailing slashes.

**Cost.** One more listing of a directory whose name looks like a pattern.

**Test.** `2747-python-copy-of-an-empty-directory-with-brackets-nests-it.py`.
