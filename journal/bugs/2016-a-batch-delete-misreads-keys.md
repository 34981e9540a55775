# 2016: a batch delete misreads keys

**Found by** the review of f470ff93.

**How it showed.** `report<![CDATA[&old]]>` deleted `report`, and `&#128512;` made the batch malformed.

**Cause.** The parser of our `s3s` skips CDATA, and has a wrong bound for character references.

**Fix.** `DeleteObjects` has a route of its own, which turns both into plain text with `quick-xml` before `s3s` parses. It also checks the body's checksum, which nothing did.

**Options that lost.** Changing the body before `s3s` sees the request would break its signed hash.

**Cost.** None.

**Test.** `2016-s3-batch-delete-misreads-keys-in-xml.py`, and `a_key_is_read_however_it_is_spelled`.
