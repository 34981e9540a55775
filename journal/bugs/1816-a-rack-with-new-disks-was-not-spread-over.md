# 1816: a rack that came back with new disks was not spread over for three days

**Found by.** The review of f470ff93.

**Showed.** About 50 volumes stayed exposed to the loss of a rack, with all nodes up.

**Cause.** No site is moved onto more disks on probation than it has parity. A site with one such disk already could take only one of the two that it needed in the new rack.

**Fix.** An exposed site prefers a disk that keeps that rule, and otherwise takes any that fits.

**Options that lost.** `accept-disks` could end the probation. But probation is there for the operator who accepts a disk by mistake. It was not built.

**Cost.** If empty mount points were accepted in two racks within three days, and all are then replaced by the real disks at once, such a site can lose more disks than it has parity.

**Test.** `1816-rack-with-new-disks-is-not-spread-over-for-three-days.py`, and a test in `registry/tests/racks.rs`.
