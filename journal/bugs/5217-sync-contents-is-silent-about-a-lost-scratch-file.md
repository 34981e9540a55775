# 5217: `sync --contents` and `retire-region` misjudge files under a policy

**Open** for two retirements at once. `sync --contents` is fixed: it now also says so if the region has spans that no region can read.

**Found by** the review of b8b6e82a.

**Shows.** A scratch file of the west had lost all its blocks, and `sync --contents` there exited with 0 and said nothing (S2). And if the north begins to retire just before the west's last step, the west's command exits with 1 and says that only its disks have a file, which is whole in the north (O6).

**Cause, by reading.** `cli/src/sync.rs` counted only copies that are called lost, and no copy is queued for a file that stays at home. `other_regions` (`cli/src/admin/regions.rs`) leaves out a region that is retiring.

**Fix left to try.** Let the command's last look count the regions that have begun to retire since. Their own commands answer for their files.

**Test.** `5217-sync-contents-is-silent-about-a-lost-scratch-file.py` holds, and `5217-two-retirements-at-once-list-sound-files-as-lost.py` is expected to fail.
