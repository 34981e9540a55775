# SIGTERM dropped a mapping's changed pages

**Found by** the review of f470ff93.

**How it showed.** What a program had stored in a mapping was neither saved nor an unfinished version after its mount had got SIGTERM.

**Cause.** The pages were still in the kernel, so the draft looked clean.

**Fix.** The mount has the kernel write them back after the three seconds of grace, while it still serves requests. Doing so before the grace would miss the stores in it.

**Cost.** A shutdown can take up to `--timeout` longer.

**Test.** `1924-sigterm-drops-a-mappings-changed-pages.py`.
