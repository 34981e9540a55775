# 2570: `check` failed a sound cluster whose blocks moved meanwhile

**Found by** a tester of the operator's tools.

**Showed.** A drain moved 135,000 blocks during a check, which then said that too many were wrong.

**Cause.** Each volume's disks were read once for the whole pass. The second round clears false suspects, but cannot clear "too many", after which nothing was visited.

**Fix.** Before a span counts as damaged, its disks are read again if they are older than 250 ms. If they have changed, so is the span.

**Options that lost.** Dropping "too many" in the second round would pass a cluster whose other blocks were never looked at.

**Cost.** Up to four calls a second for each page of volumes that has damage.

**Tests.** `2570-check-fails-a-sound-cluster-whose-blocks-move-meanwhile.py`.
