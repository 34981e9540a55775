# 3240: from afar, a mount's link of a file that is often replaced never succeeded

**Found by** a tester of the second fix of 2413, which mends only the command line.

**How it shows.** A file is replaced 30 times a second in the primary. On a mount 100 ms away every `link` of it gives `ESTALE`. Nothing is changed.

**Cause.** The kernel looks the source up, and asks the mount to link that inode. The mount linked only that very file. It was gone when the request arrived, and the kernel's one repeat was overtaken in the same way.

**Fix.** If the caller is seen to have named the source by its path, the link is of whichever regular file has that name, as with `tidewater ln`. The client's own loop then pauses the replacements for a moment. A link by a descriptor, or with `AT_SYMLINK_FOLLOW`, which may lead through `/proc`, still takes only its own file.

**Not chosen.** To keep the name paused until the kernel's repeat has come. Writers would wait for 10 s if the caller were killed in between.

**Cost.** One look at the caller's arguments for each link. Where the mount cannot see those, and for `ln -L`, such a link still gives `ESTALE`. That is a true refusal: the file that the kernel asked for has lost its name, and nothing is changed.

**Tests.** `3240-mounts-link-of-a-replaced-file-never-succeeds-from-afar.py`, and `a_link_by_a_descriptor_never_takes_the_file_that_has_replaced_its_own` for what must not change.
