# 5421: `ftruncate` of a log did not wait for the primary

**Found by** the review of b8b6e82a.

**How it showed.** With `--wait-for-primary`, it got `EROFS` after a second.

**Cause.** The truncation of a log saves at once, and did not repeat that.

**Fix.** A refused truncation is taken back, so the call repeats it once the primary is back.

**Cost.** None.

**Test.** `5421-ftruncate-of-a-log-does-not-wait-for-the-primary.py`.
