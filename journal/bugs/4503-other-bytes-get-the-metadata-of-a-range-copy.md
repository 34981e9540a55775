# 4503: other bytes get the metadata of an object that has no CRC

**Open.** It is what [3610](3610-an-empty-copy-lends-its-metadata-to-other-bytes.md) left, and was listed as a limit though it is a wrong answer.

**Showed.** An object is copied from a range of another. `cp --attributes-only` makes an empty copy, other bytes of that length are written into it, and S3 serves them with the object's metadata. A range of 45 MiB showed it, and one of 6 MiB did not.

**Cause.** The object's digests have no CRC32C, since no span's gives that of a part of it. Nor do those of an object from before 0.3.0. Then only the length is compared.

| Option | Against |
|---|---|
| Serve no metadata without a CRC | A link, a `cp -a` or a `tar` of such an object would lose it, which is as wrong and far more common |
| Hash a copy at each `HEAD`, against the ETag | It reads the whole object, and an ETag of parts cannot be worked out without their lengths |

**Mended for ranges.** The completion combines the CRCs of the spans within a range, and reads the two that its ends cut. The join reads those same bytes, so that reading at most doubles. A whole object that is copied in parts reads nothing, as before.

**What is left** is an object from before 0.3.0, and one whose source or copy takes over 32 requests to list. The digests of the first say nothing of its bytes that could be checked without reading them all.
A mount sees the same calls from `tar`, which brings the right bytes, as from a writer of other bytes. So a gateway must serve both or neither.

**Tests.** `3610-other-bytes-get-the-metadata-of-a-range-copy.py` passes. `4503-other-bytes-get-the-metadata-of-an-object-without-a-crc.py` is expected to fail.
