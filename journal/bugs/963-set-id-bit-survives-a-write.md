# 963: another user's write left root's file its set-user-id bit

**Showed.** Root had a file of mode 6777 open to write. A descendant that ran as another user wrote to it, and the saved file still had that mode. A local disk clears the bits.
Mounts are `nosuid`, but `cp -p` or `tar` would carry them elsewhere.

**Cause.** A save clears the bits unless it is root's, and a draft is saved as its opener.

**Fix.** Before another user writes, truncates or extends a draft that root has opened, the mount clears the bits by a `chmod`.

**Test.** `another_users_write_to_a_file_that_root_has_open_clears_its_set_id_bits`.

**Cost.** A lookup and a `chmod` for the first such write. If those fail, so does the write.

**Limit.** The mount goes by the mode that it knows. Bits that another machine has set since the draft's last lookup stay, as if they had been set after the write.
