# 2214: a mount is not asked for some rights

**Found by.** The review of f470ff93.

**Showed.** inotify shows names in a directory of mode 711, and a readable FIFO could be opened again to write. Both need the same machine. The FIFO is mended, as 4221 below.

**Cause.** Linux checks both by the file system's `permission` operation: `inotify_find_inode` asks it for the right to read, and an open for the right to write. FUSE's, `fuse_permission` in `fs/fuse/dir.c`, has two ways.
With the option `default_permissions` it goes by the mode. Without it, it asks the mount only for `access` and `chdir`, checks the execute bits of a program, and allows all else.
Neither `.` nor `/proc/self/fd/N` takes a lookup, and a FIFO is opened by the kernel's own code. So the mount gets no request that it could refuse.

**Given up.** The option is thus the only way to have these checked, and it was built three times: see [730](730-one-way-fifo.md) and [894](894-inotify-in-an-unreadable-directory.md). Each time both scripts held, and writes went to directories that their paths had left, which loses files.
The source shows why no fourth try can do better: the two ways are branches of one `if`, so with the option the mount never hears of a `chdir` or an `fchdir`. 
**The FIFO (4221)** is now refused at its lookup to a stranger who has only one of its two rights. That costs what POSIX grants: another user cannot read a FIFO of mode 644, or write to one of 622.

**Why inotify stays open.** No such refusal reaches it. Even if the mount refused entry to a directory of mode 711, `..` from a directory below leads there with no request, and only that option has the kernel check a watch.

**The rest of "What is not defended"** in [security.md](../../docs/running/security.md#what-is-not-defended) was compared with the promises, by reading.

| What is not defended | Does it break a promise? |
|---|---|
| Thousands of threads that prefetch a file which is out of reach stall a mount's cached reads | Yes, X14. The kernel's count of such requests has 16 bits, and to fail one that a thread may be waiting for would break M10: [835](835-many-prefetchers.md). **Given up**, and its script has 80 threads, not 13,000 |
| A descendant can have a writer's bytes saved | No. M1 lets `fsync` and an unlock save |
| Root's mount reads a file that its user may only write | No. That user is shown none of it |
| Root's mount reads its callers' memory | No. A stall lasts a second, and X14 allows a few |
| A local user takes the name of a node's mark | No. The node believes no mark then (X9) |
| A metadata node, or a storage node, in the wrong hands | No. X4 and X13 promise only what is defended |
| An id that was once learnt goes on opening its file | No. X5 is about who learns one, and an open descriptor does the same |
| A lock can be held for ever | No. POSIX allows it |
| A file that may be run can be read with that user's credential | Yes, X2 to the letter. **Given up**: the user's own machine must get the bytes to run them. Root's mount does not show them |
| Secrets of 64 bits | Only for the files of 2850 |
| No limits on rates, and floods from outside | No. X8 and Q2 bound one user, and W1 what is saved |
| No TLS on the HTTP ports | No. They show nothing of any file (X1) |
| A client whose cluster file lacks a node's revocation | No. X7 is about what nodes serve |

**Tests.** `2214-inotify-shows-names-in-an-unreadable-directory.py`, which is expected to fail, and `4221-readable-fifo-is-opened-again-to-write.py`.
