# 5315: `stat` left out the regions, and exited with 0

**Found by** the review of b8b6e82a.

**Showed.** While a moved file's home was down, `stat --json` had no `regions` and said nothing.

**Cause.** Every error of that question became "none", as did a file that had grown meanwhile.

**Fix.** It prints the rest, names the trouble, and exits with 75. Only a definite no leaves the key out.

**Test.** `tests/regressions/commands/5315-*.py`.
