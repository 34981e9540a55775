# 4580: an early purge forgot a replacement whose history was pruned

**Found by** the simulator's scenario for [the release of versions under a policy](../policy-regions.md).

**Showed.** A version was held because its replacement's bytes were in one region. `quota purge` erased it all the same, against W4.

**Cause.** A purge finds the replacement by following the name's history. A version can be held beyond the retention period, and the later steps are then pruned: a move, or a removal of a file that lives on in a copy.
The history seemed to end with the held version, so it waited for nothing. Without policies that takes a region that lags for longer than the retention.

**Fix.** Where the history ends, the purge goes by the id of the replacement that the version itself has stored.

**Test.** `one_copy_of_a_replacement_releases_only_a_version_that_wanted_one`.
