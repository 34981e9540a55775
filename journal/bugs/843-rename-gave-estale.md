# 843: a rename gave `ESTALE` after a failed open of the same file

**Showed.** The model found it, with more renames drawn than usual. A thread's `O_EXCL` open met a file, another mount moved that file, and the thread's rename of it from its new name failed.

**Cause.** A thread that finds one file under two names in a row is taken to have lost a race of two equal renames. The first lookup was left from the earlier call, which had sent no other request.

**Fix.** The two names must be those of the thread's rename. A mount that cannot see that still guesses, but refuses only the lookups of one walk: two if the kernel may have the name cached,
and otherwise one. The kernel's second walk then succeeds.

**Test.** The two scripts.

**Cost.** None.
