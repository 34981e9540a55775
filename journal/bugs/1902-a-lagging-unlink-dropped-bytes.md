# `fsync` confirmed bytes that an unlink had dropped

**Found by** the review of f470ff93.

**How it showed.** The east linked a log, and the west, which had it open, at once removed the first name. Later writes, `fsync` and the close returned 0, and the file lacked the bytes.

**Cause.** Whether the file had other names was taken from a lookup in the lagging region. So the draft passed for that of a removed file, which is never saved.

**Fix.** The mount already read the entry as it was just before the removal, and now takes the link from that (`Taken::Linked`). That covers a rename over the name too.
A rename between two names of one file is likewise judged by a lookup at its own time whenever a draft is involved. No other design was tried.

**Cost.** One more lookup in the region for a rename of a file that is open to write.

**Test.** `1902-fsync-confirms-bytes-that-a-lagging-unlink-has-dropped.py`.
