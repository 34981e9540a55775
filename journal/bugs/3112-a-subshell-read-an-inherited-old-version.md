# 3112: a subshell under `flock` read an old version that it had inherited

**Found by** the tester who found [3041](3041-a-shell-read-old-and-wrote-new.md), as a variant of that.

**How it showed.** `exec 3<f; (exec 4<>f; flock 4; read n <&3; ...)` lost another machine's increment.

**Cause.** The reader's opener is neither the process that asks for the lock nor the opener of the locked descriptor.

**Fix.** A `flock` through an inherited descriptor also moves an ancestor's readers that the locker has inherited, if their offset is 0.

**The option that lost.** To move every inherited reader would mix two versions for a parent that is in the middle of one, as in `while read ...; done < f`, or with forked workers that lock. It was not built. Such a reader is its opener's, has taken no lock, and keeps its version.

That caused [3260](3260-a-flock-moved-a-siblings-reader.md).

**Cost.** A few reads of `/proc` for such a grant. An ancestor that reads only by `pread` or a mapping is at offset 0 too, and is moved if it lets `flock` inherit that descriptor.

**Test.** `3112-subshell-under-flock-reads-an-inherited-old-version.py`, which has such a loop too.
