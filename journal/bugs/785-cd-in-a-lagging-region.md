# 785: `cd` in a lagging region enters a directory that has been moved

**Showed.** After `mv /stage /published` had returned, `cd /stage && rm f` in the west removed `/published/f`.

**Cause.** `cd` is a read, and may be behind. A working directory then stays with its directory, as does a descriptor that is opened with `O_PATH` or never listed.

**Fix.** None. What mends `rm -r` (see 204) does not carry over. The kernel tells the mount nothing of an `O_PATH` open, or of who inherits a working directory.
And a move just before the lookup cannot be told from one just after it, which a working directory must survive. Only a lookup that waits for the primary could tell.

**Test.** `cd-on-a-lagging-mount-enters-a-published-directory.py`, which is expected to fail.

**Cost.** None.
