# 2903: a restored S3 object left a key that nobody had put

**Found by.** A tester of the fixes to restore.

**Showed.** After a delete, a restore and another delete, the bucket listed the object's prefix.

**Cause.** The directories above a restored file came back without their extended attributes, and so without the gateway's mark.

**Fix.** They get them, by the code that a directory's restore uses.

**Options that lost.** Copying only the mark would lose the user's own attributes. It was not built.

**Cost.** One more read for each such directory.

**Test.** `2903-restored-object-leaves-a-key-that-nobody-put.py`.
