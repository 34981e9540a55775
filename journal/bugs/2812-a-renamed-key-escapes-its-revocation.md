# 2812: a renamed key escapes its revocation

**Found by** the review of f470ff93, as a lead.

**How it showed.** A user renamed the file of a key. Root's `revoke` said "not found", and the key was served again once the file had its name back.

**Cause.** A key went by its file's name and inode, which a rename or a link keeps.

**Fix.** A file that has ever been moved or appended to is no key. A new key also names the id of its file's first version, which no link or rewrite has.

**Options that lost.** Leaving a tombstone for a name that is not there would turn a mistyped key into a success.

**Cost.** A key whose file was moved by mistake must be made anew. A user can still sign a new key while their credential is valid.

**Test.** `crates/cli/tests/e2e/s3/test_edges.py`.
