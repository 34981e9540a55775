# 5508: `find` takes an old directory for new if it changes later

**Open.** No fix has been built.

**Found by** the review of b8b6e82a.

**Shows.** `find --newer` printed an old directory, and not the file that made it new, which fits no instant (Z2). One `find --older --at` gave another answer after a later `put`.

**Cause, by reading.** If a directory has changed after the time of a read, `StatDir::read` (`namespace/src/shard/queries.rs`) makes up its mtime as that time.

**Fix left to try.** Take the newest beginning or end, up to that time, of a version in the directory. Where the history no longer has one, let `find` name the directory and fail.

**By reading,** that is exact only if the directory's last change before that time is within the retention period. An older removal has been pruned, and so has the beginning of a file that was appended to since. So `--older 30d` would fail for just the directories of this bug, and each
answer takes a scan of the directory. The exact fix is to keep the former mtime at every change of an entry, at a new format level. That adds two rows and a pruning to each create, which in a small directory now leaves no history at all. Its cost has not been measured.

**Test.** `5508-find-takes-an-old-directory-for-new-if-it-changes-later.py` is expected to fail.
