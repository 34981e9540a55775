# 3300: a second region's cut let a quota erase a file that was open there

**Found by** a tester of the core. It was a gap in the fix of [2620](2620-a-job-filled-the-primary-while-a-region-was-away.md).

**Showed.** North had long been cut off. A file was saved, opened in west and removed, and west was cut off too. A write in the full quota took the file's room, and the reader got `EIO`.

**Cause.** A purged file does not wait for a region that had gone away before the file was saved. The collector worked that time out at the start of a round, and asked for readers over a second later. A region that went away in between counted as away when it gave no answer, but not for that time.

**Fix.** The search for readers also returns the highest tide mark of the regions that it could not ask, and a file must be younger than that too.

**Cost.** None.

**Test.** `3300-second-cut-region-loses-an-open-file-to-a-quota.py`.
