# 963: another user's write left root's file its set-user-id bit

**Showed.** Root had a file of mode 6777 open to write. A descendant that ran as another user wrote to it, and the saved file still had that mode. A local disk clears the bits.
Mounts are `nosuid`, but `cp -p` or `tar` would carry them elsewhere.

**Cause.** A save clears the bits unless it is root's, and a draft is saved as its opener.

**Fix.** At first the mount cleared the bits by a `chmod` before such a write, which missed those that it had not seen. Now the save itself says that another user wrote: see [1028](1028-set-id-bit-from-another-mount.md).

**Test.** `another_users_write_to_a_file_that_root_has_open_clears_its_set_id_bits`.
