# Volumes, and judging disks

## Open is not a state

The design had the registry keep some volumes open. Here a volume is opened once and for good, and "open" is
worked out for each writer from what the local replica has heard: all its disks there answer and have room, and
it has no successor. So a dead node costs no log entry, and a region needs nothing from the primary to go around
it. Each disk is in 80 coded volumes and 6 of copies. That gives 154,000 for 20,000 disks at 10+4, and the test
of that size finds each of a dead node's 8,600 places given to a different disk.

With 4+2 on eight machines, writing past two dead ones needs a volume on exactly the other six, for each of 28
pairs. Placing at random would usually cover them, but not always, and not after a repair. So the planner searches
for two machines that would close every volume, and opens one that avoids them. The search stops at the first
volume that survives, so it costs nothing in a large region.

## Who hears heartbeats

Reasoning, not measurement.

- *Only the leader.* A new leader starts deaf, and a local replica cannot tell writers which disks are alive.
- *A judge in each region.* A cut-off region then never looks dead, but its judge must be chosen, and two that
  disagree undo each other's work.
- *Every replica, in every region* (chosen). One planner, no routing, and `status` is right from anywhere. For
  3,000 storage nodes that would be 6,000 small notices a second at each replica. That has not been run.

Silence is counted in ticks, and only in those in which at least half of the disk's region was heard. That one
rule covers a cut-off region, a replica that is itself cut off or paused, and any clock. Its price: if more than
half of a region's machines die at once, nothing is rebuilt until they return or leave the map.

Death is not logged either. Only its consequence is: a successor.

A storage node that restarted after every metadata node in its configuration had been replaced never found the
cluster again. The simulator found that. Replicas now send the map to storage nodes that they do not hear.

## Balancing places, not bytes

The registry does not know how much a volume holds, and balancing by bytes would chase every large file. So it evens
out places for each byte of capacity, with a rule under which no move is ever undone, and only a disk over 90% full
sheds by bytes. New disks first take old volumes, and only then are more opened. The other way round the counts
would be even at once, with all the bytes still on the old disks.

A wrong guess: at first any move anywhere put off opening. At 20,000 disks something always moves, and the table
stuck at half its size.
