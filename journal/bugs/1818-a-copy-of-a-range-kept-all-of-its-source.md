# 1818: a copy of a short range kept all of its removed source

**Found by.** The review of f470ff93.

**Showed.** Three S3 objects of 100 bytes kept 362 MiB, under a quota of 200 MiB.

**Cause.** A patch shares a record only while it uses half of it. A join had no such rule.

**Fix.** A join follows the same rule, and stores the bytes of a sparsely used record again.

**Options that lost.** The home could refuse such a save. Gateways of 0.2.0 send them, and must go on working. It was not built.

**Cost.** A copy of less than half of a record reads and writes its bytes. An older or modified client can still keep a large record by a short file.

**Test.** `1818-s3-copy-of-a-range-keeps-all-of-its-removed-source.py`.
