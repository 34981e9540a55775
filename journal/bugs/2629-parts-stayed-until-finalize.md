# 2629: until `finalize`, the parts of completed S3 uploads stayed, uncounted

**Found by.** A tester of the fix of [1801](1801-a-quota-purged-before-the-write-was-decided.md), which caused it.

**Showed.** A user with a quota of 25 MB and no object owned 90 MB.

**Cause.** At format level 0 a purge leaves what another region may still have open, which was every part that had just been removed.

**Fix.** The gateway's purge asks about no readers, since no program opens a part.

**Options that lost.** Waiting for the other regions would slow each completion, and fail in a cut. It was not built.

**Cost.** None known.

**Test.** `the_parts_of_an_upload_are_purged_at_once`, at both format levels. It has no gateway, and does not check that the blocks go. The script that found this passes too, but needs the binary of 0.2.0, so it is not kept.
