# 3280: an abort and a completion of one upload both succeeded

**Found by** the audit, with seed 650001.

**Showed.** A completion of `d/b` got 200, and an abort that overlapped it got 204. A delete of that key ran beside them, which prunes the directory `d`.

**Cause.** An abort searches the key's history for the upload's object. That search first listed the removed directories of each name on the path, and then looked up the present one. A directory that was removed between the two reads was in neither answer.
`tidewater history` and `restore` use the same search. We found this by reading, and staged it in the simulator. The audit's record fits it, but cannot prove it.

**Fix.** The present directory is read first.

**It was undone once** (e4c0b035), since it changed the order of a client's calls, and two seeded tests then failed.

- Seed 5 of `the_counts_stay_right_while_nodes_fail` had met another bug, [3400](3400-a-purge-kept-a-version-whose-replacement-was-copied.md).
- `catches_trust_old_log` searched only 200 seeds for its planted bug. Three of the first 387 catch that bug, so about one change in five would have failed the test. One test of `TrustMarkUnasked` had the same odds.
  Each such test now searches up to 5,000 seeds, and stops at the first that fails with the bug and passes without it. The rarest is `AnswerBeforeFsync`, with three in 611.

**Cost.** None.

**Test.** `a_history_finds_a_file_whose_directory_is_removed_meanwhile`.
