# 2661: `chmod -R` passed over a file that was replaced

**Found by** a tester of the fixes to restore and permissions. The fix of 2204 caused it.

**Showed.** `sed -i` replaced a file while `chmod -R go-r` ran. The command exited with 0, and a stranger could read that file.

**Cause.** A change is tied to the inode that was listed. The next pass looked only for that inode, and not for the file that had its name now.

**Fix.** The next pass edits both.

**The option that lost.** A second pass over all that the first did not edit would also catch new files. It would double every run, and keep every inode in memory. It was not built.

**Cost, and what is left.** A name that is replaced in each of eight passes is reported, with exit code 1. A file that is made after the command began is not changed.

**Test.** `2661-chmod-r-passes-over-a-file-that-is-replaced.py`.
