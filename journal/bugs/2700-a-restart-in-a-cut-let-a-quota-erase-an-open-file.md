# 2700: a restart during a cut let a quota erase a file that was open abroad

**Found by.** A tester of the core.

**Showed.** West was cut off, and east's metadata nodes restarted in turn. East removed a file and wrote into its full quota. West's reader then got `EIO` after 65,536 of 8,000,000 bytes.

**Cause.** The fix of 2620 lets go of files that an absent region has never heard of, and goes by its last mark. Marks are kept in memory, and start at zero. So after a restart every file counted as unheard of.

**Fix.** For a region that has never reported, the bound is the time at which this process started.

**Options that lost.** Waiting for every file in that case would bring 2620 back after each restart. Storing the marks would cost a write for a case that is rare. Neither was built.

**Cost.** Files that were born between the cut and the restart keep their blocks until the region returns, or for `region_grace`.

**Test.** `2700-restart-in-a-cut-lets-a-quota-erase-a-file-that-is-open-abroad.py`, and `a_reader_in_a_region_that_is_away_keeps_its_file_while_the_primary_restarts`.
