# 4503: other bytes get the metadata of an object that has no CRC

**Open.** It is what [3610](3610-an-empty-copy-lends-its-metadata-to-other-bytes.md) left, and was listed as a limit though it is a wrong answer.

**Shows.** An object is copied from a range of another. `cp --attributes-only` makes an empty copy, other bytes of that length are written into it, and S3 serves them with the object's metadata. A range of 45 MiB showed it, and one of 6 MiB did not.

**Cause.** The object's digests have no CRC32C, since no span's gives that of a part of it. Nor do those of an object from before 0.3.0. Then only the length is compared.

| Option | Against |
|---|---|
| Serve no metadata without a CRC | A link, a `cp -a` or a `tar` of such an object would lose it, which is as wrong and far more common |
| Read the range's two partial spans at the completion | This would end it for range copies, for up to 80 MiB of reading a range. It was not built, and does nothing for old objects |

**Test.** `4503-other-bytes-get-the-metadata-of-a-range-copy.py` is expected to fail.
