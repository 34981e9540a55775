# 1807: `restore --at` of a directory kept later appends

**Found by.** The review of f470ff93.

**Showed.** A file came back with all that was appended after the time. Restored alone, it did not.

**Cause.** The directory's restore had logic of its own, which took the removed version whatever its length.

**Fix.** As in [1805](1805-restore-at-of-a-directory-gave-later-files.md). A later, wider mode came back in the same way, for a single file too. So a version is handed over only if its mode, time and extended attributes are right.

**Options that lost.** Handing the file over and then correcting its attributes would save a copy, but is two writes, between which it is wrong. It was not built.

**Cost.** A file whose attributes changed after the time is copied.

**Test.** `exact_restores::after_random_changes_a_directory_comes_back_as_it_was_at_each_instant`, `exact_restores::later_attributes_do_not_come_back_unless_they_close`, `1807-restore-at-of-a-directory-keeps-later-appends.py`.
