# 2214: a mount is not asked for some rights

**Found by.** The review of f470ff93.

**Showed.** inotify shows names in a directory of mode 711, and a readable FIFO can be opened again to write.

**Cause.** The kernel asks a mount nothing for either.

**Open.** No fix has been built for it.

**Test.** `readable-fifo-is-opened-again-to-write.py`, `inotify-shows-names-in-an-unreadable-directory.py`.
