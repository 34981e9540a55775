# 3036: `restore --at` to before an append lost an object's metadata

**Found by.** A tester of the clients and connectors.

**Showed.** The bytes came back, but a get had no `Content-Encoding` and no metadata.

**Cause.** The copy was saved as the file's next version, and so kept the present extended attributes, whose digests the append had emptied.

**Fix.** The copy is saved with the extended attributes of the version that it restores, as when that version itself is handed back.

**Cost.** Attributes that were set since are undone too. They stay with the version that is replaced.

**Test.** `3036-restore-at-before-an-append-loses-s3-metadata.py`.

**A fault of the first fix.** It read the attributes back by a call that needs the right to read the file, so an owner could not restore one of mode 200. `a_file_that_has_changed_since_comes_back_with_a_group_that_its_owner_is_not_in` caught that.
