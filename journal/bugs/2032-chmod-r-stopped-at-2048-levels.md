# 2032: `chmod -R` stopped at 2,048 levels

**Found by.** The review of f470ff93.

**Showed.** It exited with "name too long" in a tree that a mount had made.

**Cause.** Each entry was named by its whole path.

**Fix.** It goes by the ids of directories: see [2204](2204-chmod-r-passed-over-what-was-renamed.md).

**Options that lost.** Refusing such a `mkdir` would not help the trees that exist.

**Cost.** None of its own.

**Test.** `2032-chmod-r-cannot-reach-what-a-mount-has-made.py`.
