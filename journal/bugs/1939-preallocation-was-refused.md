# `rsync --preallocate` was told "not supported"

**Found by** the review of f470ff93.

**How it showed.** It printed an error for every file.

**Cause.** The mount refused every flag of `fallocate`.

**Fix.** `FALLOC_FL_KEEP_SIZE` takes the path of a plain `fallocate`, and leaves the length.

**Options that lost.** A real reservation would need a new kind of lease in the cluster. It was not built.

**Cost.** Neither form reserves room, and the manual now says so.

**Test.** `1939-rsync-preallocate-is-told-not-supported.py`.
