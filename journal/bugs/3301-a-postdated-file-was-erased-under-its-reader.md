# 3301: a file that was saved after an outage was erased under its reader in a cut-off region

**Found by** a tester of the core.

**Showed.** A job saved a file just after an outage of 25 s. A mount in west opened it, and west was cut off. The file was removed, a write in the full quota took its room, and the reader got `EIO`.

**Cause.** The collector took the birth in a file's id for proof that an absent region had never heard of the file. But the writer chooses that time, and its clock runs on through an outage while the cluster's stands.

**Fix.** If a birth is over a second ahead of the log, the save notes the true time in the entry, which keeps it through moves, appends and restores. The collector goes by the earliest of that, the birth and the start of the purged version.

**Options that lost.** Refusing such a save would fail the writes of old clients after every outage. The start of the purged version alone is too late for a file that has been moved. Neither was built.

**Cost.** A few bytes in the entry of such a file. The collector exists only after `finalize`, and so does the note.

**Test.** `3301-file-saved-after-an-outage-is-erased-while-open-in-a-cut.py`.
