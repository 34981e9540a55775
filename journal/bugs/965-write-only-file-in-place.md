# 965: a file that may be written but not read cannot be updated in place

**Open.**

**Shows.** Another user's file of mode 622. A write before its end gives `EIO`, and a truncation to any length but 0 gives `EACCES` at the close. The file stays as it was. Appending and `O_TRUNC` work. This breaks D2.

**Cause.** The client makes the new version of the old one's bytes, and reads them with the opener's rights.

**Considered, and not built.** With one user's credential no client can mend it: the bytes must not reach that machine (X5), so the cluster would have to make the version, which is a new feature.
Root's mount could read them with its own rights. But a draft's base may be a file that another created after the open was checked, and its writer can read the spool through a descriptor that is open both ways. That would trade a refusal for a leak.

**Test.** `write-only-file-cannot-be-updated-in-place.py` is expected to fail.
