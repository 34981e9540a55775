# 1113: a pending log whose note could not be read was passed over without a word

**Showed.** With a note of format 1, or a damaged one, the lines stayed in the spool for good and no mount said so.

**Cause.** The mount treated it like the note of another cluster or user, which is none of its business.

**Fix.** It logs the file's name and the reason, once, and changes nothing (O11).

**Ruled out.** To save a log of format 1 or 2. Those were written for clusters of metadata format 11 or 12, which this release cannot reach and does not convert. The release that wrote the note can still save it.

**Test.** `1113-pending-log-of-another-release-is-passed-over.py`.

**Cost.** None.
