# 2001: an unknown S3 operation overwrites or deletes the object

**Found by** the review of f470ff93.

**How it showed.** boto3's `put_object_annotation` got 200, and the annotation had replaced the object. `delete_object_annotation` deleted it, and `rename_object` emptied its target.

**Cause.** S3 tells operations apart by a parameter. `s3s` passes over one that it does not know, and routes the request as a plain put or delete. Our own check was a list of what to refuse, which is out of date whenever S3 grows.

**Fix.** `vocabulary.rs` lists the parameters and headers of each operation, and all else gets 501. That also covers an expected bucket owner, and `Content-Range` or `If-Unmodified-Since` on a write, which were ignored.

**Options that lost.** Adding the five operations to the old list would last until the next release of S3. A newer `s3s` does not build on our Rust.

**Cost.** A client that sends an `x-amz-` header of its own gets 501. Names that begin with `x-` but not `x-amz-` stay free in a query.

**Test.** `2001-s3-unknown-operation-overwrites-or-deletes-the-object.py`, and `crates/cli/tests/e2e/s3/test_vocabulary.py`, which calls every unsupported operation in botocore's model.
