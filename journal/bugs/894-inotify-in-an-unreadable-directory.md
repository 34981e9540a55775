# 894: inotify shows names in a directory that may only be searched

This is **not fixed**. It is a stated limit, in [limits.md](../../docs/limits.md).

**Showed.** Through root's mount, a user entered a directory of mode 711, watched `.`, and saw the name of a file that root made there.

**Cause.** That takes no lookup, and the kernel asks a mount for no permission to watch.

**Failed attempt.** Only `default_permissions` has the kernel check it. With that option this script and 730's held, but both scripts of 785 failed: `cd /stage && rm f` removed a file that had been published, which is worse.
The kernel then no longer tells of a `chdir`, and asks for attributes in the middle of each walk ([730](730-one-way-fifo.md)).

**Second attempt.** We let a directory's attributes not end a walk, and checked a `chdir` at its last lookup. The scripts of 894, 730 and 785 then held. But two of 204 failed, with writes into a directory that had been
published: the kernel asks for a file's attributes before it opens it too. If no such request ends a walk, the mount cannot tell where a `stat` ends, and what it has fetched ahead for one call could answer the next.

**Third attempt.** We let no request for attributes end a walk, and checked a `chdir` at its last lookup. The scripts of 894, 730, 204 and 785 then held. But 851 came back, which is worse: after `fchdir`, or a `cd`
by a caller that the mount may not trace, a published file was removed, and two right writes were refused. Nothing but the question that the option does away with tells the mount of those calls.
A `stat` at depth 6 also took 2.3 and 2.6 ms in place of 0.6 and 0.8, on a busy machine.

**Other ways, by reading.** A watch is on the inode, so a user who may not read the directory could be given another inode, as for FIFOs. But a name has one inode at a time, and a change takes the path from every
working directory below it.

**Test.** `2214-inotify-shows-names-in-an-unreadable-directory.py`.
