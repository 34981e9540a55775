# 830: bytes whose close was refused were saved by another writer

**Showed.** A close gave `EROFS`. After the outage another open of the same process, or a child that had inherited the file, saved those bytes with its own.

**Cause.** Kin share a draft, and [316](316-refused-append-arrives.md) takes only appends out of it again.

**Fix.** If another open, or another process with unsaved writes, still counts on the draft, or it is a log, that close gives `ETIMEDOUT`, which is true. Otherwise the refusal of a writer's last close ends the draft.

**Test.** `830-refused-bytes-are-saved-by-another-writer.py`.

**Cost.** A process that has only inherited the file gets `EROFS` from then on, even after the outage.
