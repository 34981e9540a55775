# 2871: `lost-files` named nothing when asked from the lost region

**Found by** reading the other `admin` commands for the cause of 2761.

**Showed.** With the `--region` of a lost primary that was up again, it printed an empty list and exited with 0.

**Cause.** It took the list of regions from that region's own map, and so counted its copies.

**Fix.** It goes by the newest map of the regions that it connects to.

**Options that lost.** Refusing to run there: the lost primary is the default region of every cluster file that was issued before the promotion.

**Cost.** It may connect twice.

**Tests.** `2871-lost-files-in-a-lost-region-names-nothing.py`.
