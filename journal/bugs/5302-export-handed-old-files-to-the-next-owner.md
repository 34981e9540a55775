# 5302: `export` handed one user's old files to the next owner of the name

**Found by** the review of b8b6e82a.

**Showed.** Alice's private `/scratch/run` was exported. She renamed it, and Bob made one. The next export gave Bob the local directory, with her files.

**Cause.** What is only local stays, and a directory got its original's owner and mode whatever it held.

**Fix.** A directory gains a right only if all that is in or below it has been brought up to date by this run. Otherwise it is left closed, and listed. See [the design](../export-into-an-earlier-copy.md).

**Cost.** Opening a directory whose copy has files that were since removed takes an operator's hand.

**Test.** `tests/regressions/export/5302-*.py`: the report's case, and random changes of owners, modes and names between exports, with users who hold directories open.
