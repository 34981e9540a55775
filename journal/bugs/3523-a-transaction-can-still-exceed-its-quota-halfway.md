# 3523: a Python transaction can still meet its quota halfway

**Found by** a tester of the fixes to S3, quotas and import.

**Showed.** A transaction that wrote one path twice saved some files and then raised `EDQUOT`. So did one that needed the room of the last earlier version of a file which it only appended to, or replaced later. Of 200 random transactions 8 did so, and 36 before the fix of 3332.

**Cause.** The check of 3332 adds the files up, and does not follow their order. Where it is in doubt it counts history as room, so that it refuses nothing that would fit.

**Open.** It was found at the end of the work, and no fix has been built. The ledger would have to play the saves through in their order. The exception says how many files were saved.

**Test.** `transaction-that-exceeds-a-quota-still-saves-a-part.py` is expected to fail.
