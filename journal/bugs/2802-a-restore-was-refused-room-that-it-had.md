# 2802: `restore` was refused room that it had

**Found by.** A tester of the fixes to quotas, as a lead.

**Showed.** `restore` after an update in place gave `EDQUOT`, though the manual says that it needs no bytes, and though removed files would have made room.

**Cause.** The version before such an update counts only for what the update stored. The restore charged both versions in full. And no history ever gave way to a restore.

**Fix.** The two versions swap places, so the replaced one gets the discount. A restore that does need bytes, as under a new quota, takes the room of history like any write.

**Options that lost.** Working out what two versions really share would be exact, but their extents may be on another shard. It was not built.

**Cost.** The swap needs `finalize`. If the file was rewritten whole in between, the discount is on the wrong version: the sum stays right until the version in between is purged, and is then too low by up to one version. That was [3160](3160-a-restore-across-a-rewrite-leaves-a-version-uncounted.md).

**Test.** `2802-restore-after-an-update-in-place-is-refused-room.py`. `quotas::a_patch_is_charged_for_what_it_stores`, which used to assert the refusal; `restores_in_quotas::a_directory_that_comes_back_under_another_quota_gets_the_room_of_removed_files`.
