# 2541: the delete of a missing key removes a link

**Found by** a tester of the clients.

**How it showed.** A key that was not listed, and whose head was 404, lost its symbolic link to a delete.

**Cause.** The removal took any entry but a directory.

**Fix.** A delete removes only the regular file that it has read.

**Options that lost.** A kind in `Op::Remove` would need `finalize`.

**Cost.** A bucket with links in it can be emptied only without S3.

**Test.** `2541-s3-delete-of-a-missing-key-removes-a-link.py`.
