# 337: make missed a source that was saved late

**Showed.** A target that was built between a source's last write and its close stayed newer than the source.

**Cause.** A version was dated by its last write.

**Fix.** It is dated by its save, unless its time was set. A new file that was written within the last second keeps that date, since programs remember what
`fstat` showed before the close.

**Test.** `337-make-misses-a-source-that-was-saved-late.py`.

**Cost.** A file's time of modification can change at its close.
