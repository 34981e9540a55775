# 1809: `restore` named only a part of what it left out

**Found by.** The review of f470ff93.

**Showed.** An `rm -r` on a mount was interrupted, and run again 35 s later. `restore` left out 60 files and named 20, and no time that it printed had them all.

**Cause.** The list was cut at 20 lines. And a subdirectory was named with the time of its `rmdir`, when it was empty already.

**Fix.** Every removal that is left out is named, a directory with the time at which its own removal began. `restore --at` with the earliest time of the interrupted run brings back all.

**Options that lost.** A mount cannot tell an interrupted `rm -r` from a `find -delete` that was meant to take some files. Bringing those back would undo deliberate removals. Exiting with 1 would fail restores that are exact, and `923-restore-guesses-what-a-removal-took.py` holds the manual to 0 there. Neither was built.

**Cost.** The output can be long, and the directories that are left out are read too. The two runs still count as two removals: see [2597](2597-restore-exited-with-0-after-two-runs-of-rm-r.md).

**Test.** `exact_restores::a_directory_that_is_left_out_is_named_with_a_time_at_which_it_was_whole`, `1809-restore-leaves-out-an-interrupted-rm-r.py`.
