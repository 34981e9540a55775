# 2413: a link or a chmod of a busy file never succeeded from afar

**Found by** the review of f470ff93.

**Showed.** A file was appended to, or replaced, 30 times a second in the primary. From 60 ms away its `link`, or its `chmod`, tried for its whole timeout.

**Cause.** Each request named the version or the inode that the client had seen, and was out of date when it arrived.

**Fix.**
- A link that has been overtaken pauses the file's saves, as a truncation does.
- A change by path names no inode. The inode had only kept a `chmod` from changing a symbolic link that took the name, and the shard now checks that itself (`unless_symlink`). That field needs format level 1. Changes that follow no link never needed it.

**A second fix.** A link of a file that is *replaced* that often still starved. From format level 1, a link's pause also holds off a save or a rename onto the name. Only the file's owner gets such a pause, and only with leave to write the directory, so it gives nobody a new way to hold others up. It needs no leave to write the file, so it works for a read-only one. The replacements wait for a few round trips, or for 10 s if the linker dies.

**Cost.** Appends wait for a few round trips while such a link is made. They fail afterwards anyway, since the file is linked.

**Tests.** `busy_files.rs` among the simulated clusters; `2413-link-of-a-growing-log-never-succeeds-from-afar.py`.
