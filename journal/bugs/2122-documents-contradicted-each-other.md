# 2122: the documents contradicted each other

**Found by** the review of f470ff93, in fourteen places.

**Cause.** Open bugs were described in three places: a page of known issues, a page of limits, and caveats in the manual. Nothing held them to the list of expected failures, which was empty.

**Fix.** The README has the one table, and the limits keep only what breaks no promise. The pages on overload, deployment, mounting, Python and the promises, and the help of `rm` and `--abandon-after`, now say what the code does.
Three contradictions were bugs, and their pages changed with the fixes: 1804, 2005 and 2562.

**Left.** What `move-primary --help` says of calling a move off was not compared again with 2123, which is open.

**Test.** `scripts/check-known-issues`. Nothing tests the wording.
