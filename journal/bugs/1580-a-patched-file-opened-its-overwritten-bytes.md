# 1580: a patched file opened the bytes that had been overwritten in it

**Showed.** By reading. A file that everyone could read was changed in place. A reader of the new version, with a client of their own, could fetch the old bytes for as long as the file lasted.

**Cause.** The new version's extents had the id of the old record, and an id opens all of a record.

**Fix.** Clients get an alias for the id, and read by the key of their own version. Only whole spans are shared. [Slices](../slices.md) has the options.

**Test.** `the_reader_of_a_version_can_get_no_span_that_was_overwritten_even_if_she_guesses_its_bytes`, in the simulator. The tests of `client/src/patch.rs` check that no slice splits a span.
