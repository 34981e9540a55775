# 2852: a restore from afar lost every race for a busy name

**Found by.** The simulator, once other fixes had shifted its schedule.

**Showed.** `the_primary_goes_round_all_regions…` had a `restore` of 3.15 s against its limit of 3. Its frames showed that it had waited out the move, and had been told three times that its version was no longer the last.

**Cause.** The client chooses the last version, and the shard refuses that if another has been removed since. Each try costs a round trip.

**Fix.** After one lost race, a far client lets the leader put in the newest version, under the same check of the user's way to it. The shard still checks that it is the last. The client then looks up what it has restored.

**Options that lost.** A pause holds up only saves onto the file, not replacements or moves. Having the shard choose would skip the heirs and quotas that the leader works out first. Neither was built.

**Cost.** One lookup. It needs `finalize`, and does nothing for a restore that a coordinator on another replica set decides.

**Test.** `a_restore_from_afar_is_not_starved_by_a_name_that_keeps_changing`.
