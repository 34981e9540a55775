# 508: one courier without a route abroad stranded its share of the files

**Showed.** `one-courier-without-a-route-strands-files.py`: those files were never copied to its region, and could not be read there.

**Cause.** A courier that could not reach the disks said that the span was missing, and then no other was asked.

**Fix.** If the registry hears enough of a source's disks and the courier got too few answers, it says `OutOfReach`. Keepers and readers then ask the next courier, up to three in all.

**Test.** The script, and `a_courier_without_a_route_abroad_leaves_its_spans_to_the_next`, which also has the origin down.

**Cost.** A new refusal on the wire. A span that no courier can reach is tried three times as often.

**Left.** A span whose first three couriers all lack a route still waits. `status` [says so](501-status-ok-while-nothing-was-copied.md) after a minute.
