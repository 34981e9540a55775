# 1812: a quota purged a version that a snapshot kept

**Found by.** The review of f470ff93.

**Showed.** `restore` said "no such file", and no room had been freed.

**Cause.** The version was marked as purged before its home, which alone knows of snapshots' holds, heard of it.

**Fix.** Vetting asks the home first. It asks whether a snapshot is being built before it asks for holds, so a snapshot is seen one way or the other.

**Options that lost.** Undoing the mark when the home reports a hold would show the version as purged for a moment. It was not built.

**Cost.** One more call to each home in a plan. A file of up to 1 KiB has no hold, since the snapshot has its own copy, and can still be purged.

**Test.** `1812-quota-purges-a-version-that-a-snapshot-keeps.py`; `what_a_snapshot_keeps_stays_restorable` in `keeper/purging.rs`.
