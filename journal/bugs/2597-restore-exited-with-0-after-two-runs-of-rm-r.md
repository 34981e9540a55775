# 2597: `restore` exited with 0 after two runs of `rm -r` on a mount

**Found by.** The review of f470ff93. It is what the fix of [1809](1809-restore-named-only-a-part-of-what-it-left-out.md) left.

**Showed.** A removal on a mount was interrupted, and run again 32 s later. `restore` named what the first run had taken, left it out, and exited with 0.

**Cause.** A guess was reported as a success. [No guess is right](923-restore-guesses-what-a-removal-took.md) both for that run and for a job that drops old files.

**Fix.** What a process removed after it had listed the directory, and is left out, is a difference like any other: it is named on standard error, and the exit code is 1. The directory is finished all the same.

**Options that lost.** None was built. Bringing those files back undoes removals that were meant. Exiting with 1 for every earlier removal would fail a restore after a plain `rm FILE`. Taking later writes for proof that the removal had ended is wrong where a writer made `rm -r` fail.

**Cost.** The exit code is 1 too if those files were removed on purpose, as by `find -delete`. `rm d/*` lists nothing itself, so its interrupted run still passes for single removals, which are named on standard output.

**Test.** `2597-restore-takes-two-runs-of-rm-r-for-two-removals.py`, `exact_restores::what_an_earlier_run_on_a_mount_may_have_taken_is_named_as_a_difference`. `923-restore-guesses-what-a-removal-took.py` now demands 1 where it demanded 0.
