# 327: a lock did not cover `put --replace`

**Showed.** Two mounts held the exclusive lock of one name, and both saved under it.

**Cause.** The put made another file, with another inode.

**Fix.** `put --replace` and Python's mode `w` save with `Onto::Supersede`: the next version of the file that is there. It takes the same rights as before. Only where the user may not write that file is it replaced by another, as a rename over it would.

**Test.** `327-lock-does-not-cover-put-replace.py`.

**Cost.** Protocol and log: a new variant of `Onto`.
