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
For a file up to that size this is the fetch that its read would have made. A larger one pays one more round trip to storage. We have not timed it. (Of a larger one it now fetches 16 KiB.)

**Whose first byte.** The mount does not hear of reads from the page cache, so it cannot know what one open file has delivered. It
knows whether it has given the kernel any byte of the inode, and goes by that.

**Who is still waiting.** The kernel sends the same interrupt for a signal that is handled as for one that kills, and none for read-ahead. So a
stalled read looks at its thread in `/proc`. Giving up a read-ahead harms nobody: whoever else wants those bytes asks again.

**Left open.** Stalled read-ahead counts against the kernel's 256 background requests. We expect some dozens of stalled readers to hold up
reads of other files on their mount, and have not tried it.

**The exception was a bug too.** A program that seeks before its first read got `EAGAIN`, and we were told that Python then read 0 lines of 2,000,000 and exited 0. Now every read waits, and
without the limit of ten minutes. `EIO` is left for a version that the cluster says is purged. The fetch in `open` stays, so that an outage is usually reported where it can be retried.

## When `EIO` is right

An audit saw `EIO` from a read that had waited through a cut of 37 s, with a retention of 6 s. We repeated that, with the region's storage paused so that reads had to wait, and
two descriptors on each of six files. Those that were left alone, moved, appended to, or rewritten just before the storage woke gave their bytes. Those that were rewritten or removed early
in the cut gave `EIO` 5 s after its end, and `restore` could no longer bring them back. So that answer was right: a region that is away holds purges back, and they follow when it returns.

Reading the code for other ways to `EIO` found two that were wrong, and tests confirmed both.

- A descriptor that can write looked its version up only at its first read: by name, and then at the time of the open. That time could have been pruned while the version was
  still kept, or even live under another name. It now keeps the entry that it opened, and [locates](locks-and-claims.md#finding-the-newest-version-of-a-file-that-has-moved) one that it has saved.
- A read that an append overtook asked for the longer tail as of its own, earlier time. A replica that was behind, as after a cut, took the tail for purged.
