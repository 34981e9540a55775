# 2113: `lost-files` missed the last readable version after a move

**Found by.** The review of f470ff93.

**Showed.** LAST READABLE was "-" for a file that had been replaced and then renamed, alone or with its directory.

**Cause.** The command looked up today's path in the past.

**Fix.** It goes by the directory's id. A name's history says where a file went but not where it came from, so one more reading of the rows (`check/src/survey.rs`) finds the names that the lost files have left. A move ends two versions, the file's and the one that it replaces, and both are followed, newest first. The path of that time is printed too.

**Cost.** One more pass over the rows, if any file is lost.

**Test.** `tests/regressions/regions/2113-lost-files-misses-the-last-version-after-a-move.py`, and for a renamed file `2109-lost-files-leaves-out-names-that-are-not-utf8.py`.
