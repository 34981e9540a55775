# 952: in a cut, a mount's write can be told no by its region's past

**Given up**, for the reasons below.

It is what the fixes of [934](934-mounts-write-was-answered-from-the-past.md) and [1012](1012-unseen-write-is-answered-from-the-past.md) leave. Nothing is changed by such a call.

**Shows.** While the primary is out of reach a write is owed `EROFS` (P5). It gets `ENOENT`, `EEXIST` or `EISDIR` instead in two cases.

**1. The mount cannot see the call**: it may not trace the caller, or the call comes from an `io_uring` or a 32-bit program. **P5a forbids a fix.** The lookup of a name that the region lacks must give `ENOENT` if it is for `stat`,
and `EROFS` if it is for `unlink`. The mount gets the same request for both, and no other follows. `/proc/PID/wchan` needs no right to trace, but names only the wait for the mount.
A lookup does not say which call it is for, so the two histories are the same to the mount. Its answer is true of the region's consistent cut.
A mount that serves other users [always may trace them](4220-a-shared-mount-served-callers-that-it-could-not-see.md), so this case takes one user's mount, or one of those kinds of call.
To fail both would take away all reads in a cut, to mend the errno of a write that fails either way. For the same reason such a lookup goes on if the region cannot catch up within 10 s.
With `--no-prefetch` the mount sees what the call does but not its paths, which leaves the same doubt for a create below a missing directory and for an entry of the wrong kind.

**2. The region shows the name as a directory**, and `mkdir` or `rename` ends there. **P5a and D2 forbid a fix.** The only way to stop the kernel's own answer is to fail the lookup.
The kernel then drops the directory's name, so `getcwd` fails for every reader inside it, and what is mounted below it is detached for good. A read-only disk also says `EEXIST` before `EROFS`.

**Test.** `952-unseen-write-in-a-cut-is-told-no.py` shows both. It asserts the promise, and is expected to fail. The scripts of 934 and 1012 enforce what is mended.
