# 1813: voters that were restored from images served the old tree

**Found by.** The review of f470ff93.

**Showed.** All voters came back from images of their whole machines, and denied a file that had been saved 20 s before they stopped. Under `--trust-marks`, one image and a voter that had been away were enough, and the file stayed lost when the third came back.

**Cause.** The storage nodes, which are the only witnesses in one region, were told how far the logs went every five minutes. And a proof by trusted marks asked no witness.

**Fix.** Each voter tells one storage node a second, in turn, while there are new entries. That node syncs one disk, where it used to sync all. A rebooted voter that rests on trust counts only once the witnesses in reach have answered, and takes their word as its floor: it helps to elect no log that is behind it.

**Options that lost.** Neither was built. Telling all storage nodes each second costs a sync of every disk of the fleet. Distrusting the disk of a voter that is behind the witnesses would stop the case that trust is for: it may only have been away, while a running voter has everything.

**What it uncovered.** With prompt witnesses, seed 11 of `no_file_is_missed_or_left_over_among_moves_and_power_cuts` stopped for good. The power went 0.25 s after `vouch --accept-loss`, before any new entry, and the witnesses objected again. The leap's term had been stored, though. So a replica now disregards what was witnessed before its last leap.

`a_file_with_two_names_outlives_either…` relied on its restored set serving unnoticed. While that now waited for `vouch`, the other set rightly purged the removed file. The test now begins its removals after the `vouch`.

**Cost.** Up to one sync a second on some storage disk, for each node of the primary. Under trust, a rebooted voter waits half a second more if a witness is silent.

**Left.** A rollback of the last second went unnoticed, which was [2831](2831-images-of-the-last-second-go-unnoticed.md). One that no witness in reach remembers still does: [3124](3124-a-rollback-that-no-witness-in-reach-remembers.md).

**Test.** `storage_nodes_tell_of_a_rollback_by_two_seconds` and `under_trust_one_image_and_a_voter_that_was_away…` in `simulated/reboots.rs`; `1813-voters-restored-from-images-serve-the-old-tree.py` and `1813-one-image-loses-a-file-under-trust-marks.py`.
