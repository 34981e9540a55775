# 785: `cd` in a lagging region entered a directory that had been moved

**Showed.** After `mv /stage /published` had returned, `cd /stage && rm f` in the west removed `/published/f`. `cp f /stage/` wrote there too, since it opens its target with `O_PATH`.

**Cause.** Both were reads, and could be behind. A working directory or a descriptor then stays with its directory.

**Fix.** The kernel does tell of a `chdir`: it asks whether the caller may search the directory. Outside the primary the mount then has the primary check the path, as for an open to write, and the kernel
walks again if that is stale. An open with `O_PATH` is seen in the caller's system call, and checked at its last lookup. In an outage both go on unchecked.

**Test.** `785-cd-on-a-lagging-mount-enters-a-published-directory.py`, and `785-directory-is-held-by-a-stale-path.py` for `O_PATH`, a moved ancestor, a name that is taken again, and a cut.

**Cost.** On a writable mount outside the primary, each takes a round trip and a log entry. As an outage begins it waits until that is known, 10 s at most. Each lookup of a directory there reads `/proc` once more.

**A hole.** `tar -C /stage -x` opens its target to read, never lists it, and still wrote into `/published`. Such an open is now checked like a `cd`, unless it has the flags of `opendir` or of GNU's tree walks.
And every directory's descriptor is judged at its first write (`mount/src/openings.rs`). One that was not listed is refused only if the move came over a second before the open, which covers an open in a cut.
Tests: `785-descriptor-on-a-lagging-mount-opens-a-published-directory.py`, `785-descriptor-opens-a-directory-that-was-published-long-before.py`.
Outside the primary it costs a round trip for each such open, also for a program that only lists by other flags, and one for the first write by the descriptor.

**Limit.** See 851.
