# 831: a writer's memory could hang a mount

**Showed.** Eight writers each began a long `writev`, and then mapped a page that never came over their list of buffers. Their writes were never answered.

**Cause.** Since 335 the mount reads that list, and did so on the threads that take requests from the kernel.

**Fix.** Each list is read by a thread of its own, of which there are 256 at most, and is waited for 5 s. Otherwise the write counts as one whose call cannot be seen.

**Test.** `831-stalled-list-of-buffers-hangs-a-mount.py`.

**Cost.** A thread for each `writev` that appends 16 KiB or more. A user who keeps all 256 waiting takes 335's protection from others' `writev` of over 256 small buffers.
