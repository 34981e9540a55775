# 2805: a restore that a quota refuses leaves its directories

**Found by.** The author of the fix of 2902, by reading.

**Showed.** `restore` exits with 1, and the file's directory is back, empty.

**Cause.** Since 2018 it makes missing parents first, in steps of their own.

**Open, and nothing was built.** It could ask for the room of all beforehand, and remove what it has made.

**Test.** `refused-restore-leaves-its-directories.py`.
