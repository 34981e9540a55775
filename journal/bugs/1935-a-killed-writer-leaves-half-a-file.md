# A killed writer leaves half a private file (open)

**Found by** the review of f470ff93.

**How it shows.** After the unlock of another file, by a direct descriptor of an `io_uring`, and by a mapping whose descriptor it had closed.

**The mapping.** `PIDFD_GET_INFO` was built and undone, since it dropped finished files: [2921](2921-a-finished-mapping-was-dropped.md).

**The unlock.** A program locks one file, writes another and unlocks. The next holder is owed those bytes, so they are saved before the unlock returns. A program whose lock has nothing to do with that file makes the very same calls, and its death comes later. No rule can serve both.

**The `io_uring`.** A close and a death both send only a release. A pidfd was tried for that in [703](703-killed-io-uring-writer.md), and lost files whose close had returned 0 ([1090](1090-closed-direct-descriptor-was-given-up.md)). 2921 measured the same race for mappings: a kill straight after the call won 25 times of 25. Reading the ring's table was built too, and [given up](1092-rings-that-the-mount-cannot-follow.md).

**Test.** `1935-killed-writer-leaves-half-a-private-file.py`, an expected failure.
