# 894: inotify shows names in a directory that may only be searched (open)

**Showed.** Through root's mount, a user entered a directory of mode 711, watched `.`, and saw the name of a file that root made there.

**Cause.** That takes no lookup, and the kernel asks a mount for no permission to watch.

**Failed attempt.** Only `default_permissions` has the kernel check it. With that option this script and 730's held, but both scripts of 785 failed: `cd /stage && rm f` removed a file that had been published, which is worse.
The kernel then no longer tells of a `chdir`, and asks for attributes in the middle of each walk ([730](730-one-way-fifo.md)).

**Test.** `inotify-shows-names-in-an-unreadable-directory.py`.
