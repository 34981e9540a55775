# 974: after one failed save, no later unlock saved the file

**Showed.** Among 45 variants of [325](325-calls-after-an-unknown-save.md). Long after an outage, a process locked, wrote and unlocked. The unlock gave the old error, and the next holder read old bytes.

**Cause.** An unlock does not repeat a save that has failed, so that it saves nothing whose close was refused. It did not look how old the failure was.

**Fix.** A failure from before the lock was taken no longer counts, if the holder still has the file open to write.

**Test.** `974-unlocks-save-nothing-after-an-outage.py`.

**Cost.** None.
