# 6007: `chmod -R` of a file with many names times out

**Open.** No fix has been tried.

**Found by** a tester of the core.

**Shows.** On an idle cluster the command exits with 74 after 35 s (Q2, V6). With 1,000 files of their own it takes 0.3 s. `rm -r` and `import` of those names took 25 and 30 s on busy cores.

**Cause, by reading.** The command sends a change for each name at once (`cli/src/permissions/tree.rs`). Each is a transaction on all the names, so the work is quadratic, and each takes up to three turns at one lock, as in 6001.

**Fix left to try.** Have the walk change each linked inode once.

**Test.** `6007-chmod-r-fails-on-a-tree-with-a-much-linked-file.py` is expected to fail.
