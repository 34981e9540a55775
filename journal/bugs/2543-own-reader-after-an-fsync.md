# A writer's own reader kept old bytes after an `fsync`

**Found by** a tester of the clients.

**How it showed.** A process wrote, called `fsync`, and opened the file to read. That descriptor missed its later writes.

**Cause.** A draft with nothing unsaved gave way to the saved version.

**Fix.** Its writers find it for as long as it is open to write. The fix of [1913](1913-child-missed-its-parents-pages.md) had done that only for `O_RDWR`.

**Cost.** Those reads bypass the page cache.

**Test.** `2543-writers-own-reader-after-an-fsync-keeps-old-bytes.py`.
