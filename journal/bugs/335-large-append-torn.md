# 335: another machine's append landed inside a large one

**Showed.** Records of 16 MiB, each one `write`, were cut by another mount's lines.

**Cause.** The kernel sends a write in pieces, and a periodic save came between two.

**Fix.** At the first piece the mount reads the length from the writer's system call, and no save begins until the last. If it cannot see the call it goes by
the pieces' length.

**A hole in the first fix.** With `O_SYNC` each piece was saved at once ([305](305-o-sync.md)). Now only the last is, if the call can be seen. `335-large-synchronous-append-is-torn.py` shows it.
Such an append that the kernel cuts short, at a bad address or at the limit on a file's size, is saved at its short piece ([973](973-confirmed-and-not-saved.md)). If it is cut exactly between two pieces, or has several buffers, it is saved like any log's lines, within seconds.

**Test.** `335-large-append-is-torn.py`.

**Cost.** A look into `/proc` for each append of 16 KiB or more. A `writev` of over 256 buffers that average under 64 bytes can still be cut.
