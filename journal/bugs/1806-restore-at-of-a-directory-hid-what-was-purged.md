# 1806: `restore --at` of a directory hid what was purged

**Found by.** The review of f470ff93.

**Showed.** One file was missing and another had a later file's bytes, with exit code 0.

**Cause.** A purged version is not among those that can be restored, so its name matched the next one, or none.

**Fix.** As in [1805](1805-restore-at-of-a-directory-gave-later-files.md). A file whose bytes were purged is named, also if the version that owned them was a later, longer one.

**Cost.** As in [1805](1805-restore-at-of-a-directory-gave-later-files.md).

**Test.** `exact_restores::all_that_was_purged_or_moved_out_is_named_and_nothing_takes_its_place`, `1806-restore-at-of-a-directory-hides-what-was-purged.py`.
