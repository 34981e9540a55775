# 4502: a caller outside the pid namespace gets an old length of a bound file

**Open.** It is what [3105](3105-a-bound-file-serves-one-use-at-a-time.md) left.

**Shows.** One file is bind-mounted, open there, and rewritten elsewhere. `stat` of the bound name by a caller outside the mount's pid namespace gives the length of what is open.

**Why no code can tell.** The request is the same as for `fstat` of the open file, which must get that length. The kernel names no caller, so neither its system call nor its mounts can be looked at.
To refuse both would fail every `fstat` of any rewritten file by such a caller, bound or not, and `cat` and `cp` call that.

To give both the new length is as wrong: a reader that trusts `fstat` would then stop short of its version, or expect bytes that it lacks.
Nor can the mount refuse only a file that is bound. That needs the mounts of a namespace which it cannot see, and would still leave every bind that is made in one.

**Way out.** Bind the directory, or run the mount in the host's pid namespace.

**Test.** `4502-unseen-caller-gets-an-old-length-of-a-bound-file.py` is expected to fail.
