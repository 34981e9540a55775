# 4504: a killed mapper can be missed before Linux 6.15

**Open.** It is what [4161](4161-a-killed-mapper-without-a-descriptor-left-half-a-file.md) left.

**Shows.** A process that has closed its descriptor, and whose pages have been written back, is killed. If its parent has reaped it before the mount reads the release, its half is saved.

**Why no code can tell.** Its death sends only the release, as its normal exit would. `/proc` has forgotten a reaped process, and a pidfd tells how it ended only from 6.15 on.
No call is waiting, so no refusal could reach a program. To take every such end for a kill would silently drop the files of programs that map, write and exit.

**Way out.** Keep the descriptor open.

**Test.** `4504-killed-mapper-is-missed-on-an-old-kernel.py` is expected to fail. It takes the pidfds away with a seccomp filter.
