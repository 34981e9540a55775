# An unfinished version had zeros for expired bytes

**Found by** the review of f470ff93.

**How it showed.** A killed writer's uploaded spans expired while its mount was down. `cat --unfinished` then gave 40 MiB of zeros, and exited with 0.

**Cause.** Lost bytes were stored as zeros on purpose, so that the rest kept their offsets. Only the mount's log said so.

**Fix.** The version ends before the first piece of 4 MiB that lacks a byte. If that leaves nothing, there is none.

**The option that lost.** Storing the lost ranges, and failing reads of them, would keep the later bytes. It needs a new kind of span.

**Cost.** The bytes after the loss are not kept.

**Test.** `1928-unfinished-version-has-zeros-for-expired-bytes.py`.
