# 1048: Python: UTF-16 through gzip had no byte order mark

**Showed.** Without a cache, `open(path, "w", compression="gzip", encoding="utf-16")` saved text that the same call could not read back.

**Cause.** Python writes the mark only to a stream that says it can seek. gzip says so, but our wrapper around it also asked the file.

**Fix.** It asks only the compressor.

**Test.** `test_compressed_utf_16_has_its_byte_order_mark`.

**Cost.** None. For the other codecs, and for none, see [1104](1104-python-utf-16-cannot-be-read-back.md).

**Not changed.** A forward `seek` in a gzip file that is being written still raises. If it did not, `zipfile` would take that stream for one in which it can go back.
