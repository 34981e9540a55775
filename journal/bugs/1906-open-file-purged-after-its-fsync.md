# An open file that was removed just after its `fsync` was purged

**Found by** the review of f470ff93.

**How it showed.** `write`, `fsync`, `unlink`. After the retention period, `pread` gave `EIO`.

**Cause.** A save drops the local bytes. The saved version was pinned only by a chore, which went through the drafts that have a name.

**Fix.** The save pins its version: it knows the id, or for an append has it from the last pin. For an append to a version that it has never seen, the chore now also visits drafts that have failed or lost their name.
The chore alone would have left two seconds in which a quota could purge the file.

**Cost.** One pin for each save, which is sent only if the file stays open.

**What is left.** The unsaved spans of a removed file are not uploaded again, so those of which the spool has no copy go after `abandon_after`. Reading them gives `EIO`.

**Test.** `1906-open-file-removed-just-after-its-fsync-is-purged.py`.
