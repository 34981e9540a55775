# 1805: `restore --at` of a directory gave later files

**Found by.** The review of f470ff93.

**Showed.** A file that was renamed within the directory after the time did not come back, and its name got a later file. The exit code was 0.

**Cause.** The restore went through the versions that could be restored, and matched them to the listing by name. A file that has moved leaves none under its old name.

**Fix.** It goes by what the instant lists, by id (`survey_instant`). Each file then takes the same way as a single one, `put_back`: a removed version is handed over if it has the same id, length and attributes, and otherwise a copy is saved.
Whatever does not come back is named, and the command exits with 1. That includes what has been moved out, and what an interrupted run for another time has left.

**Options that lost.** None was built. Following each move in order to hand the file over would save the copy of one that went to another subdirectory, but takes a version from a directory that may still exist. Copying what has been moved out would be exact, but the manual says that it stays out.

**Cost.** One more lookup a file. A file that moved to another subdirectory is copied, and needs room. A script that restores a directory from which something was moved out now sees exit code 1.

**Test.** `exact_restores::after_random_changes_a_directory_comes_back_as_it_was_at_each_instant`, `1805-restore-at-of-a-directory-gives-later-files.py`.
