# A read that cannot be served, in the middle of a file

`EAGAIN` is Tidewater's errno for "cannot be served now". Python takes it for "no more for now": `read()` returns what it has so far, or
`None`, and raises nothing. We had only documented that. But it is partial data, for our main users.

| Option | Against it |
|---|---|
| `EIO` at the usual timeout | An outage of a minute ends every job that is reading, with an error that nobody retries. |
| Wait for ever | A file that is lost holds its readers for good. |
| **`EAGAIN` before the first byte; after it wait ten minutes, then `EIO`** | A reader can hang for that long. |

**The first byte is not safe either.** `None` ends `while chunk := file.read(n)` as quietly as an empty file does. Only an error from
`open` is always raised. So the open fetches the first 64 KiB and keeps them, and a reader that starts at the start gets at least those.
For a file up to that size this is the fetch that its read would have made. A larger one pays one more round trip to storage. We have not timed it.

**Whose first byte.** The mount does not hear of reads from the page cache, so it cannot know what one open file has delivered. It
knows whether it has given the kernel any byte of the inode, and goes by that.

**Who is still waiting.** The kernel sends the same interrupt for a signal that is handled as for one that kills, and none for read-ahead. So a
stalled read looks at its thread in `/proc`. Giving up a read-ahead harms nobody: whoever else wants those bytes asks again.

**Left open.** Stalled read-ahead counts against the kernel's 256 background requests. We expect some dozens of stalled readers to hold up
reads of other files on their mount, and have not tried it.

**The exception was a bug too.** A program that seeks before its first read got `EAGAIN`, and we were told that Python then read 0 lines of 2,000,000 and exited 0. Now every read waits, and
without the limit of ten minutes. `EIO` is left for a version that the cluster says is purged. The fetch in `open` stays, so that an outage is usually reported where it can be retried.
