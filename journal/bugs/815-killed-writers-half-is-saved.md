# 815: a killed writer's half file is saved by an unlock, or by its shell

**Showed.** By trying to break the fixes of 304 and 311. `d27304e` kept the old file in both cases.

**Cause.** Since [311](311-lock-file-given-up-before-the-data.md) an exclusive unlock saves all that its process has written. Since [304](304-output-of-ended-workers.md) a job that exits with 0 answers for the bytes of its killed children.

**Fix.** None. The mount cannot tell the files that a lock stands for from others, nor a worker that was ended from a step that died. The old bugs lost confirmed data, while here the old version can be restored, so those fixes stay.

**Test.** `killed-writers-half-is-saved.py`, which is expected to fail.

**Cost.** None.
