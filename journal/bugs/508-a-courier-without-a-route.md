# 508: one courier without a route abroad stranded its share of the files

**Showed.** `508-one-courier-without-a-route-strands-files.py`: those files were never copied to its region, and could not be read there.

**Cause.** A courier that could not reach the disks said that the span was missing, and then no other was asked.

**Fix.** If the registry hears enough of a source's disks and the courier got too few answers, it says `OutOfReach`. Keepers and readers then ask the next courier. At first they stopped after three, which left some spans waiting when three or more had no route.

**Test.** The script, and `a_courier_without_a_route_abroad_leaves_its_spans_to_the_next`, which also has the origin down, and five of six couriers without a route.

**Cost.** A new refusal on the wire. A span that no courier can reach is tried by every storage node of the region.
