# 215: exit 69 after changes had been applied

**Showed.** `put -r --replace` in an outage of storage replaced the short files, and said that nothing was changed.

**Cause.** Work of several writes ended with the error of the write that failed.

**Fix.** `client/steps.rs` counts the writes that may have been applied. After the first, a refusal becomes an unknown outcome (74). Every command that changes the tree runs so, as do the library's `make_dir_all`, `remove_all` and `restore`, and Python's calls for many paths. After an error the writes under way are left to end, so that a command which did nothing still exits with 69.

**Test.** `215-exit-69-after-changes-were-applied.py`, `test_a_call_that_has_changed_something_never_says_that_it_has_not`.

**Cost.** A refused command can take one timeout longer.

**A hole.** Python did not count the directories that it made, so `put` and `copy` of a tree, and `pipe_file` with new parents, gave `EROFS` and left them:
`test_a_directory_that_a_call_has_made_counts_as_a_change`. The parents that `open` makes are not counted for its `close`, which is another call.
