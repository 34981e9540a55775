# A conditional put counts as an update

The audit found it. While a file was open on a mount with `O_TRUNC`, an S3 put with `If-Match` made its close fail with `ESTALE`. A plain put did not.

The condition is `Onto::Follow`, by which a mount saves a write at an offset, and a truncating save refuses to undo one of those. But every put replaces the file whole, so the gateway now marks its saves as overwrites.

The test is `test_a_mount_may_overwrite_a_conditional_put` in `crates/cli/tests/e2e/s3/test_objects.py`.
