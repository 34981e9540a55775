# 934: outside the primary, a mount's write was told no by its region's past

**Showed.** Right after `mv /stage /d` had returned in the east, `unlink("/d/f")` in the west gave `ENOENT`, and `mkdir("/stage")` gave `EEXIST`. So did other calls, and others gave `EISDIR`, `ENOTDIR` or `EACCES`.

**Cause.** The fix of 204 checks a write that reaches the mount. The kernel sends none if its lookups, which may lag, already tell it no.

**Fix.** Outside the primary the mount looks at the system call behind each lookup (`mount/src/fs/refusals.rs`). If that is a write which the answer may end (`procfs/writing_call.rs`), the region catches up
and the name is looked up again. If the path before it has changed too, the kernel is made to walk again. Reads, and writes that the primary is going to judge anyway, wait for nothing.

In a cut such a write gets `EROFS`. An open that may only read, with `O_RDWR` or `O_RDONLY`, is answered as before. So is a name that the region shows as a directory: an error would make the kernel drop it,
which fails `getcwd` inside it and detaches what is mounted there. A read-only disk also says `EEXIST` before `EROFS`.

**Test.** `934-mounts-write-in-another-region-is-answered-from-its-past.py`. `934-mounts-write-is-told-no-by-a-lagging-lookup.py` compares about 50 cases with a local disk, and tries a cut.

**Cost.** On a writable mount outside the primary, each lookup reads `/proc` once more. A write that fails waits as `sync` does, once or twice; `mkdir -p` does for each directory that exists.
The kernel keeps the parent directory locked during such a wait, as it does during a write.
So does one that goes through if its last name is also earlier in its path, or is a link that it opens. `mkdir("d/d")` can give `ESTALE` if the first `d` has just been replaced.

**Limit.** See 952 and 1010 to 1012. A program that decides by a read of its own, as `rm` without `-f` does by `stat`, still sees the past.
