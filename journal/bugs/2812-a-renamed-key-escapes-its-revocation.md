# 2812: a renamed key escapes its revocation

**Found by** the review of f470ff93, as a lead.

**How it showed.** A user renamed the file of a key. Root's `revoke` said "not found", and the key was served again once the file had its name back.

**Cause.** A key went by its file's name and inode, which a rename or a link keeps.

**Fix.** Root's `revoke` leaves its empty file under the name even then. It still says "not found", so that a mistyped name is noticed.

**Options that lost.** We first had a key end with any move, link or rewrite of its file (85da425c). That took more code, and failed `test_access.py`, which rewrites a key's file and goes on using it.

**Cost.** A mistyped name leaves an empty file.

**Test.** `crates/cli/tests/e2e/s3/test_edges.py`.
