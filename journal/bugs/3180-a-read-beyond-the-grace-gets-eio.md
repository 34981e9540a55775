# 3180: a read that waits for longer than `region_grace` gets `EIO`

**Found by.** The fault runner, whose checker had excused it since 42135f29.

**Showed.** A region is cut off for longer than `region_grace`, seven days by default, while a `read` on a mount waits for bytes that only the primary has. The file is removed and purged meanwhile. After the cut the read gets `EIO`, where H4 and P3 owe "retry". The commands and the library do say that.

**Cause.** The bytes are gone, as H4 and H8 allow.

**Given up**, since no answer keeps all the promises. On a mount "retry" is `EAGAIN`, which M10 forbids to a `read`: Python, Perl and numpy take it for the end of the file, and would report success. To wait on is to hang for good, and to keep the bytes is to let an absent region fill the others.
A refusal at the open does nothing for a file that was opened before the cut. `ESTALE` would only rename the error, and programs have been told to open the name again after `EIO`.

**Tests.** `3180-read-that-waits-beyond-the-grace-gets-eio.py` is expected to fail. The fault runner now reports each such read under H4, and exits with 1. Its trial in CI expects that one promise to break, and no other.

**Now a limit.** It gives no wrong answer, and the argument above holds. So it is in [limits.md](../../docs/limits.md), and its test demands what that page says ([why](../refusing.md)).
