# 5217: `sync --contents` and `retire-region` misjudge files under a policy

**Found by** the review of b8b6e82a.

**Showed.** A scratch file of the west had lost all its blocks, and `sync --contents` there exited with 0 and said nothing (S2). And if the north begins to retire just before the west's last step, the west's command exits with 1 and says that only its disks have a file, which is whole in the north (O6).

**Cause.** `cli/src/sync.rs` counted only copies that are called lost, and no copy is queued for a file that stays at home. `other_regions` (`cli/src/admin/regions.rs`) leaves out a region that is retiring.

**Fix.** `sync --contents` also says so if the region has spans that no region can read. The last look of `retire-region` counts the regions that have begun to retire since. Their own commands answer for their files.

**Cost.** None.

**Test.** `5217-sync-contents-is-silent-about-a-lost-scratch-file.py` and `5217-two-retirements-at-once-list-sound-files-as-lost.py`.
