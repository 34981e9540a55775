# 3520: a writer's `user.mime_type` undid the attributes that others had set

**Found by** a tester of the fix of 3331, which widened it.

**How it showed.** One mount had a file open and had written to it. Another set one extended attribute and removed a second. The writer then set `user.mime_type` and closed, and both changes were undone.

**Cause.** The gateway's attributes wait for the save of the bytes that they describe. That save sent all the attributes that the writer had seen at its open, and they replaced the file's.

**Fix.** If only the gateway's attributes wait, the save says so, and the shard keeps the file's others.

**Options that lost.** To read the other attributes again just before the save needs no new field, but leaves a race of a round trip. It was not built.

**Cost.** The field needs `finalize`. Until then only the digests wait for the save, as before 3331, so that fix waits for `finalize` too. A save with waiting digests then still sends the whole set. And a save fails if the two sets together are over 4 KiB.

**Test.** `3520-setting-a-mime-type-undoes-others-attributes.py`.
