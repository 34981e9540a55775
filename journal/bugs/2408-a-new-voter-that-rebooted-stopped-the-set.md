# 2408: a new voter that rebooted during `replace` stopped the set

**Found by** the review of f470ff93.

**Showed.** A dead voter was being replaced, and the new machine lost power. The two healthy voters stopped serving, and did not serve again when it was back.

**Cause.** The dead voter went only after the new one had come. Of those four, three were needed. After its reboot the new one could be proven neither by an entry nor by a survey.

**Fix.** A voter that is out of touch and unwanted goes first, once its replacement has caught up. The steps are then {1, 2, dead}, {1, 2} and {1, 2, new}, and the healthy two are a majority of each.

**Options that lost.** Always removing first: with a running voter that leaves two, of which either one stops the set. Joint consensus: it needs a new log entry, and so `finalize`, and new quorums for reads, seals and surveys.

**Left, as 2834.** While a *running* voter is replaced there are four for a moment. If the old and the new one share a rack and that fails just then, the set waits for the rack. Only joint consensus would end that. Nothing is lost, and `the_replacement_of_a_running_voter_outlasts_the_loss_of_the_rack_that_has_both` is expected to fail.

**Tests.** `tests/voter_changes.rs` in `consensus` kills, pauses and reboots each node after each entry that any node logs or applies, in four kinds of change. `2408-new-voter-that-reboots-in-a-replace-stops-the-set.py`.
