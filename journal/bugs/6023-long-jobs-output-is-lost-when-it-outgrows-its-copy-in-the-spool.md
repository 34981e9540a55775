# 6023: a long job's output was lost when it outgrew its copy in the spool

**Found by** a tester of the mount.

**How it showed.** A file stayed open for longer than `abandon_after`, and then grew beyond half of the spool's free room. Every write succeeded, and the close gave `EIO`.

**Cause.** An upload was not renewed while the spool had a copy, so the cluster erased it. The copy still counted as spare, and went when its room was needed.

**Fix.** Every upload is renewed at half of `abandon_after`. If that fails, the copy is no longer spare.

**Cost.** A file that stays open is uploaded again every 12 hours even if the spool has a copy.

**Test.** `6023-long-jobs-output-is-lost-when-it-outgrows-its-copy-in-the-spool.py`.
