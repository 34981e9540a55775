# 2002: a presigned URL loses its `x-amz-` parameters

**Found by** the review of f470ff93.

**How it showed.** With 200, a body with the wrong SHA-256 was saved, metadata was dropped, an append replaced the object, and a copy emptied its target.

**Cause.** Some SDKs move those headers into the query. `s3s` checks their signature there, and then it and we read only headers.

**Fix.** The vocabulary judges such a parameter as the header that it stands for, and `hoist` makes it one. Those by which `s3s` routes or parses, such as a copy's source, get 501. Version 2 signs no such parameter, so there it must repeat a header.

**Options that lost.** Checking every checksum would refuse each default URL of the SDK for JavaScript, which signs the CRC32 of no bytes. Public reports differ on what S3 does with that, and such URLs worked here, so that one value is passed over.

**Cost.** A URL cannot use CRC32 to demand an empty body.

**Test.** `2002-s3-presigned-url-loses-its-amz-parameters.py`, and `crates/cli/tests/e2e/s3/test_vocabulary.py`.
