# 1502: a half-written note stayed in the spool

**Showed.** Once, `so_does_a_stream` found the spool not empty two minutes after a restart. The test did not say what was in it.

**Cause.** The release after a failed close writes the stream's note again, just when the test kills the mount. A note is written under another name first, and such a file was removed only by its age: an hour then, and later a minute.

**Shown by** holding up each of the mount's syncs for 200 ms, and killing it 100 ms after such a close. The stream was saved whole, and that file stayed. It goes with the fix.

**Fix.** A new note is locked before it gets any name. Any mount removes one whose lock is free, at its start too. No clock is involved, so a sync that takes minutes cannot lose its note either.

**Test.** `a_half_written_note_goes_as_soon_as_its_writer_has`.
