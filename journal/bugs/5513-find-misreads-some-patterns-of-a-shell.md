# 5513: `find` misreads some patterns of a shell

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a.

**Shows.** `step-[[:digit:]]*` and `part\[1\]` match nothing, and `a\*` matches `a\b` and not `a*` (Z2).

**Cause, by reading.** The `glob` crate has no classes and no quoting. `cli/src/find.rs` also rewrites `[^` inside brackets, and matches names after a lossy conversion.

**Fix left to try.** Call libc's `fnmatch` on the bytes.

**Test.** `5513-find-misreads-some-patterns-of-a-shell.py` is expected to fail.
