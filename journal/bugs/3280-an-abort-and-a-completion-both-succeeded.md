# 3280: an abort and a completion of one upload both succeeded

**Found by** the audit, with seed 650001.

**Showed.** A completion of `d/b` got 200, and an abort that overlapped it got 204. A delete of that key ran beside them, which prunes the directory `d`.

**Cause.** An abort searches the key's history for the upload's object. That search first listed the removed directories of each name on the path, and then looked up the present one. A directory that was removed between the two reads was in neither answer.
`tidewater history` and `restore` use the same search. We found this by reading, and staged it in the simulator. The audit's record fits it, but cannot prove it.

**Still open.** 33165b6c reads the present directory first, and passes the test. It is undone, since two seeded tests then failed, probably because it changes their schedules:

- In seed 5 of `the_counts_stay_right_while_nodes_fail`, the final purge returned 1 and not 0. **That may be another bug**, and is not explained.
- `catches_trust_old_log` no longer caught its planted bug.

**Test.** `a_history_finds_a_file_whose_directory_is_removed_meanwhile` is expected to fail.
