# 1104: Python: text in UTF-16 could not be read back

**Showed.** In the review of [1048](1048-python-gzip-without-byte-order-mark.md). Uncompressed, or through bz2, xz or zip, it was saved with no byte order mark, and the same call then raised `UnicodeError` on it. So did pandas.
Each append through a cache and gzip added another mark.

**Cause.** Python's text wrapper writes the mark only to a stream that says that it can seek, and that it is at its start.

**Fix.** Our files say so to a text wrapper that fsspec or pandas is making, and to nobody else. A compressor that appends does not.

**Test.** `test_utf_16_can_be_read_back`, `test_appended_utf_16_has_one_byte_order_mark`.

**Cost.** None.

**Not changed.** A text wrapper that the program makes itself leaves the mark out, as it does on a pipe. To say yes to everybody would have `zipfile` seek back.
