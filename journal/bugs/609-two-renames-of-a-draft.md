# 609: two renames of one draft might both succeed

**Showed.** Never: it was known from reading. 200 rounds of the race, through the old and the new inode of a moved directory, each had one winner.

**Cause.** The kernel returns 0 unasked if source and target lead to one inode, and a draft keeps its inode when it is renamed.

**Fix.** None was needed. `sightings.rs` refuses a rename's lookup of a target that leads to its source, and a rename that reaches the mount is decided by the
cluster.

**Test.** `only_one_of_two_renames_of_a_draft_through_a_moved_directory_succeeds`.

**Cost.** None.
