# 1175: Python: `open_local` failed for a compressed file

**Showed.** `fsspec.open_local("simplecache::tidewater://….bz2", compression="infer")` raised `AttributeError`. So it did for `.xz`, and for `.zip` it gave a member's name.

**Cause.** Since [1102](1102-python-open-files-ignores-encoding.md), files that a cache opens together are decompressed. `open_local` takes each one's `name`.

**Fix.** For `open_local` they are not, as above any other file system.

**Test.** `test_open_local_gives_the_copy_of_a_compressed_file`.

**Cost.** None.
