# 2664: `restore --at DIR` dropped the group of a file that was touched since

**Found by.** A tester of the fixes to restore and permissions. It came with those fixes.

**Showed.** Alice's file had mode 640 and a group that she is not in. It came back with 600 and her own group.

**Cause.** A file whose attributes had changed was copied, to get the old ones, though a copy cannot have that group.

**Fix.** If its owner cannot copy it, or not with its group, the file itself is handed over and then turned back: its length, extended attributes, mode and time. `restore --at FILE` now finds such a version in a removed directory too.

**Options that lost.** Neither was built. Handing it over as it last was keeps the group but not the time or the length. Always turning back would remove the choice, but a copy is one step and this is several.

**Cost.** A run that is interrupted between those steps can leave the later time or attributes. The next run names the file only if its length is wrong.

**Test.** `heirs::a_file_that_has_changed_since_comes_back_with_a_group_that_its_owner_is_not_in`, `2664-restore-at-of-a-directory-drops-a-touched-files-group.py`.
