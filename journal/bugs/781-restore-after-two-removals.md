# 781: after an interrupted `rm -r` and a second, `restore` brings back only the second's files

**Showed.** By reading, and then by the script.

**Cause.** It came with [206](206-restored-directory-has-too-much.md): a directory's removal is dated by the run that finished it.

**Fix.** None yet. The first run would have to leave its mark before it removes anything, and a later run keep that mark unless the directory has changed since.

**Test.** `restore-after-two-runs-of-rm-r.py`, which is expected to fail.

**Cost.** None. The files are kept, and `get -r --at` gives them.
