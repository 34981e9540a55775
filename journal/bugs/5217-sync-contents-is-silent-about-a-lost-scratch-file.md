# 5217: `sync --contents` and `retire-region` misjudge files under a policy

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a.

**Shows.** A scratch file of the west has lost all its blocks, and `sync --contents` there exits with 0 and says nothing (S2). And if the north begins to retire just before the west's last step, the west's command exits with 1 and says that only its disks have a file, which is whole in the north (O6).

**Cause, by reading.** `cli/src/sync.rs` counts only copies that are called lost, and no copy is queued for a file that stays at home. `other_regions` (`cli/src/admin/regions.rs`) leaves out a region that is retiring.

**Fix left to try.** Count the region's own unreadable spans too. Refuse a retirement while another is under way.

**Test.** `5217-sync-contents-is-silent-about-a-lost-scratch-file.py` and `5217-two-retirements-at-once-list-sound-files-as-lost.py` are expected to fail.
