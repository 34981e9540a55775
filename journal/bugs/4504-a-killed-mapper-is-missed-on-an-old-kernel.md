# 4504: a killed mapper can be missed before Linux 6.15

**Open.** It is what [4161](4161-a-killed-mapper-without-a-descriptor-left-half-a-file.md) left.

**Shows.** A process that has closed its descriptor, and whose pages have been written back, is killed. If its parent has reaped it before the mount reads the release, its half is saved.

**Why the mount cannot tell.** Its death sends only the release, as its normal exit would. `/proc` has forgotten a reaped process, and a pidfd tells how it ended only from 6.15 on.
No call is waiting, so no refusal could reach a program. To take every such end for a kill would silently drop the files of programs that map, write and exit.

| Option, none of them built | Against |
|---|---|
| Read the status in `/proc` as soon as the pidfd wakes | The parent is woken at the same instant, and may reap first |
| The kernel's process events, or its task statistics, over netlink | They do give each exit's status. But events go only to the first pid namespace, and statistics take `CAP_NET_ADMIN`, so they would serve only a host's own mount. That would hear of every process on the machine, and the kernel drops events when it falls behind |
| Trace the opener | It takes the place of a debugger, and stops the program at each signal |

**Way out.** Keep the descriptor open.

**Test.** `4504-killed-mapper-is-missed-on-an-old-kernel.py` is expected to fail. It takes the pidfds away with a seccomp filter.
