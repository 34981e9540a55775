# 2109: `lost-files` left out names that are not UTF-8

**Found by.** The review of f470ff93.

**Showed.** Two unreadable files with Latin-1 names gave an empty list, and exit code 0.

**Cause.** Paths were strings. The command looked the altered path up, and took any no for "removed meanwhile".

**Fix.** Paths are bytes, and only for showing. Each entry is looked up by its directory's id and its name, at the instant of the check, so a rename meanwhile drops no row either. A failed lookup fails the command. JSON has `path_bytes` beside a path that is not UTF-8.

**Cost.** None.

**Test.** `tests/regressions/regions/2109-lost-files-leaves-out-names-that-are-not-utf8.py`.
