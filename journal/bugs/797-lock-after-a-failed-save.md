# 797: a descriptor whose save had failed read old bytes under every later lock

**Showed.** An `fsync` failed in a cut, and another mount then updated the file. Under its next lock the first descriptor read the old version, with its own unsaved byte in it.

**Cause.** A grant passed over a draft that had unsaved bytes, or a save in doubt.

**Fix.** If the grant finds another version, it settles the save that is in doubt. If a failed update is then still unsaved, it never can be saved, and reads give `ESTALE`.

**Test.** The script.

**Cost.** None.

**Failed attempt.** Without settling first, the script still failed. Failing the reads of a draft that has ended in a conflict too was refused by the model, at seed 18:
such a draft keeps its bytes readable.
