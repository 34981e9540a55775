# An exclusive put is told of a conflict that never was

The audit found it. A put with `If-None-Match: *` that raced a delete got 400 `KeyConflict`, which clients take as final.

The shard says `Exists` for a file and for a directory. The gateway looked again to tell which, and took "no object" for "a directory", though the file had only been deleted meanwhile.
Now it says `KeyConflict` only if it finds something other than a regular file, and otherwise 412, which was true at the save.

The test is `test_an_exclusive_put_that_races_a_delete_meets_no_conflict` in `crates/cli/tests/e2e/s3/test_objects.py`.
