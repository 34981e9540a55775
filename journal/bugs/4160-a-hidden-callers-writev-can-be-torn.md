# 4160: a hidden caller's `writev` can be torn (open)

**How it shows.** The mount may not trace the caller, and the caller appends over 256 buffers in one call. Another machine's line can land in the middle, in three cases.

- The write is synchronous.
- The caller is hidden wholly, as one with more rights than the mount is, and writes pieces of 256 bytes or more for two seconds without a pause.
- A relative reads the log's unsaved lines through the page cache at that instant. That read holds a page for which the write's answer waits, so it cannot wait for the write.

**Why no fix.** The first piece of such a call is the same request as a whole write of that length. A synchronous write must be saved before it is answered, and a busy log must be saved some time. To refuse both would refuse every line of 256 bytes.
[4003](4003-an-untraced-writev-was-torn.md) has the part that is mended.

**Test.** `4160-writev-of-a-hidden-caller-is-torn.py`, an expected failure.
