# 2626: a user's 33rd download never begins

**Found by** a tester of the fixes.

**How it showed.** A job that opened 40 large objects stalled on an idle gateway.

**Cause.** [Our fix](2305-one-user-shuts-others-out-of-the-gateway.md) gave a user half of the memory, and each download took 64 MiB.

**Fix.** Once a user holds 1 GiB, further downloads read less far ahead and take 16 MiB. So 80 fit, where 0.2.0 had 64.

**Options that lost.** Giving a lone user everything would shut out the next.

**Cost.** Those downloads have one read under way, and not three.

**Test.** `2626-s3-users-33rd-open-download-never-begins.py`.
