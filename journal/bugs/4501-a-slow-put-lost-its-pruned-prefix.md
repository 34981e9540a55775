# 4501: a `put` that outlasted the retention lost its file to a pruned prefix

It is what [3581](3581-a-slow-writer-loses-its-pruned-prefix.md) left.

**Showed.** `job | tidewater put - /bucket/p/result` ran for longer than the retention period, and an S3 delete pruned `p` meanwhile. The command said "not found", and the output was gone.

**Fix.** A `put` from a pipe, or of over 4 MiB, notes the implied directories above its file as Python does. That is one more read.

**What remains.** A shorter file still gets that error if its command is stopped for so long. Its source is still there, and the read would slow each file of a `put -r`.

**Test.** `4501-slow-put-loses-its-file-to-a-pruned-prefix.py`.
