# 3263: a renamed bind-mounted file shows unsaved bytes

**Found by** a tester of the fix of 1920, which caused it.

**Showed.** After a rename, writers got `ESTALE`, and an unrelated reader saw unsaved bytes.

**Cause.** By reading, the mount looks for the bind mount under the file's first name, while the kernel lists it under the new one.

**Open, and nothing was built.** It could try both names.

**Test.** `renamed-bound-file-shows-unsaved-bytes-and-takes-no-writer.py` is expected to fail.
