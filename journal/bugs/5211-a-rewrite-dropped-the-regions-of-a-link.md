# 5211: the regions that a link had given a file were dropped by a rewrite

**Found by** the review of b8b6e82a.

**Showed.** After `ln /scratch/f /pub/f`, `rm /pub/f` and a rewrite of `/scratch/f`, the file was in one region, and its old version was purged.

**Cause.** The link widened the shared records and its own entry. A rewrite and a release went by the other entry.

**Fix.** A name that leaves a linked file hands its regions to one that stays. Only the last name can be rewritten, and it has them all. A release also asks the old version's record.

**What stays.** The source of a `cp` does not gain the copy's regions, as the manual says. Its version whose record the copy has widened waits for two copies of its replacement, but is not [handed on](5210-a-rewrite-released-a-version-that-was-in-two-regions.md) to later ones.

**Not chosen.** To widen the source when the link is made. A third name would stay narrow, and so would the others of a name that is moved or swept later.

**Cost.** Under a policy, removing one of three or more names locks one other. It takes format level 3.

**Test.** The regression script 5211, `the_last_name_of_a_linked_file_has_the_regions_of_all`, and `a_release_goes_by_the_tree_and_the_records_and_not_by_a_label`.
