# 5513: `find` misreads some patterns of a shell

**Found by** the review of b8b6e82a.

**Showed.** `step-[[:digit:]]*` and `part\[1\]` match nothing, and `a\*` matches `a\b` and not `a*` (Z2).

**Cause.** The `glob` crate has no classes and no quoting. `cli/src/find.rs` also rewrites `[^` inside brackets, and matches names after a lossy conversion.

**Fix.** The C library's `fnmatch` reads the pattern, in the locale C.UTF-8, so that `?` matches a letter of several bytes.

**Cost.** A few lines of `unsafe`. As in a shell, a bracket that is never closed now stands for itself, where it was refused.

**Test.** `5513-find-misreads-some-patterns-of-a-shell.py` and `a_pattern_is_read_as_a_shell_reads_it`.
