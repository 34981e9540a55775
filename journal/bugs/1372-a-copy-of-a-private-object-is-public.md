# A copy of a private object is public

A trial with boto3 found it. `copy` of a file of mode 600 gave one of mode 644 if the file had over 8 MiB, since clients then copy in parts, and only `CopyObject` looked at its source's mode.
And `CopyObject` with `If-Match` left its target's mode as it was, since `Onto::Follow` has no `at_most`.

Now a copied part records its source's mode, and the completion saves with what all of those allow. A conditional save narrows the mode in the same step, and is refused if the user may not do that.

The test is `test_a_copy_of_a_private_object_is_private_however_it_is_made` in `crates/cli/tests/e2e/s3/test_access.py`.
