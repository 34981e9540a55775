# 921: a reader whose mount is stopped for a retention period loses its file

**Showed.** By trying the limit of [616](616-read-told-no-such-file.md)'s fix against M7, with a retention of 2 s. The mount was stopped, and the open file was removed and purged. `read` then gave `EIO`.

**Cause.** An open file is kept by a pin that its client renews. One that is not renewed lapses after the retention period, since its client may be dead.

**Test.** `stopped-reader-loses-its-file.py`. The audit tags it `eio-after-retention-of-a-stopped-mount`. No fix has been tried yet.
