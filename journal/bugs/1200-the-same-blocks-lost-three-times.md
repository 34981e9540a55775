# 1200: disks lost the same blocks again and again, until no audit looked for them

**Showed.** In the simulator, all disks of a volume lost their last moment many times in a row, each time with the copies that the audit had just fetched. `sync --contents` then returned 0 with none of those blocks there.

**Cause.** The margin of [1140](1140-old-files-came-back-before-their-audit.md) moved on with the disks' youngest block. No audit was late, so none was noted, and the files grew out of reach.

**Fix.** Time is cut into periods of a quarter of `abandon_after`. An audit reaches back from the start of the period of the youngest block, so all audits of one period cover the same files.
One that ends in a later period has the registry note its volume, and the next one reads all records. No layout has changed.

**Test.** `returning_disks::however_often_that_is_repeated`, and those of 1140.

**Cost.** By default the audit after a restart covers 30 to 36 hours of files. A volume is noted whenever a period of six hours ends between its youngest block and the end of its audit: after one in twelve outages of half an hour.
A second restart, or a node that returns late, then has all records read, during which `status` says DEGRADED and `sync --contents` waits. That has not been timed.
