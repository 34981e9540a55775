# 2551: a delete prunes a directory that no put made

**Found by** a tester of the clients.

**How it showed.** After a put and a delete of `inbox/`, a directory from `mkdir` went with its last file.

**Cause.** The delete of `KEY/` marked any directory as implied.

**Fix.** A put onto an unmarked directory leaves a mark of its own, which the delete takes away.

**Options that lost.** Never marking it as implied would leave every folder that a client has put and deleted.

**Cost.** A gateway of 0.2.0 lists such a key only while the directory is empty.

**Test.** `2551-s3-delete-prunes-a-directory-that-no-put-made.py`.
