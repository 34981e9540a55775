# 3486: a lost primary of two regions purges files that the survivor lists

**Found by.** The review of f470ff93. It was a part of [2123](2123-a-walk-a-move-and-a-rejoin.md).

**Showed.** East is cut off and runs on, and west is promoted. A user in east removes a file that west lists and has not copied. After `region_grace`, seven days by default, east erases it. The rejoin gives up the removal, but cannot bring the bytes back.

**Cause.** With three regions, a primary without its [lease](2111-the-old-primary-confirmed-writes-after-a-promotion.md) prunes nothing, which `a_primary_without_its_lease_purges_nothing` tests. With two there [is no lease](2830-no-lease-with-two-regions.md), and east cannot tell a promoted west from a dead one.

**Given up.** The commit "Try pinning the files that an absent region lists and lacks" had east pin each file that west had yet to copy, if it was saved before the last tide mark that west had reported. That did not keep the test's file, since west gets further than its last report, and the newest files are the likeliest to be uncopied. With a margin of two seconds it did. But then `a_region_that_stays_away_keeps_purged_blocks_only_for_the_grace` failed: a file that was saved and purged just as west was paused kept its room for as long as west was away. East has seen the same in both tests, so no rule can pass both. It is promised that an absent region keeps no room beyond the grace, and the file is one that a user has removed, so we left that promise standing.

**Fix.** Both attempts looked for a rule in east. The rule is in `promote`, which now [refuses](2830-no-lease-with-two-regions.md) unless east is deposed or switched off. Either way east purges nothing more.

**What remains.** What east erased before the promotion, in a cut of more than `region_grace`, is gone. That is 3180.

**Test.** `a_lost_primary_of_two_regions_keeps_the_only_copy_of_a_file_that_the_survivor_lists` demands the refusal, and then that the blocks stay.
