# 5508: `find` takes an old directory for new if it changes later

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a.

**Shows.** `find --newer` printed an old directory, and not the file that made it new, which fits no instant (Z2). One `find --older --at` gave another answer after a later `put`.

**Cause, by reading.** If a directory has changed after the time of a read, `StatDir::read` (`namespace/src/shard/queries.rs`) makes up its mtime as that time.

**Fix left to try.** Take the newest beginning or end, up to that time, of a version in the directory. Where the history no longer has one, let `find` name the directory and fail.

**Test.** `5508-find-takes-an-old-directory-for-new-if-it-changes-later.py` is expected to fail.
