# 894: inotify shows names in a directory that may only be searched (open)

**Showed.** Through root's mount, a user entered a directory of mode 711, watched `.`, and saw the name of a file that root made there.

**Cause.** That takes no lookup, and the kernel asks a mount for no permission to watch.

**Not fixed, and not tried.** By reading, only `default_permissions` has the kernel check it. That would mend 730 too.

**Test.** `inotify-shows-names-in-an-unreadable-directory.py`.
