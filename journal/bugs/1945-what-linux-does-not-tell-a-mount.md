# Calls of which Linux tells a mount nothing

**Found by** the review of f470ff93, among the stated limits. **Not fixed:** the kernel answers each by itself, so a mount can neither act nor refuse.

| Call | Why, and what was tried | Test |
|---|---|---|
| A lock on a directory | [339](339-directory-lock-granted-twice.md) shows that no fix is possible | `1945-directory-lock-granted-twice.py` |
| `syncfs` | [701](701-syncfs.md) has the attempts | `1945-syncfs-saves-nothing.py` |
| `sendfile` at the end of a file, in an outage | It goes by the kernel's length. Only a false, greater length would make it ask, and mappings would then show zeros there | `1945-sendfile-ends-early-in-an-outage.py` |

**Proof.** A minimal FUSE server on Linux 7.3, which logged every request, got none for a directory's `flock`, for `syncfs`, or for `sendfile` at the end of a file, even with direct I/O.
The kernel's source agrees: FUSE's directories have no lock operation, and `fuse_splice_read` goes through the page cache, which ends at the inode's length.

**What could change.** FUSE protocol 7.47 offers `FUSE_HAS_SYNCFS` to a mount with `CAP_SYS_ADMIN`, and `fuser` 0.23 supports it. Linux 7.3 has 7.46, so we could not test a handler, and have not written one.
