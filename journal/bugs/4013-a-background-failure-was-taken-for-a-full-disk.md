# 4013: every background failure of fjall was taken for a full disk

**Found by** reading, in the review of ec2acdd3.

**Showed.** After an `EIO` in a flush, the node started again at once, said that there was room now, and looked at no file.

**Cause.** fjall answers `Poisoned` after any worker's error, and keeps the cause to itself.

**Fix.** `Poisoned` counts as a full disk only if a probe then finds the disk full. Otherwise it leaves the note that an `EIO` leaves, so that the next start reads every file, and the log says that the cause is not known.

**Options that lost.**

- *Exit unless the disk is full.* A failed compaction deletes what it wrote, so a disk that was full can have room a moment later. The node would stay down, against P6b. A salvage discards its draft too, and so would never wait for room (2312).
- *A larger probe,* to cover what was deleted. No size is right, since a compaction can be of any size.
- *Read fjall's log line.* It has the cause, but only as the text of a `Debug`.

**Cost.** A disk that was full only for a moment makes the next start read the whole store.

**Test.** `a_sync_fails_if_a_workers_has_failed_just_before_it` now checks the message and the note.
