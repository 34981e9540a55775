# 2307: voters exited when another program filled their disks

**Found by** the review of f470ff93.

**Showed.** With all three disks filled to the last block, every voter exited, and reads stopped until an operator started them.

**Cause.** Any failed write ended the node. The reserve guards only against the node's own growth.

**Fix.**
- A write that fails for lack of room does not return until the disk takes 16 MiB (`kv/src/damage.rs`). So a full disk is a hung one, which consensus already bears, and the store can still be read. Then the error is returned, and the process replaces itself, since fjall takes no write after a failed one.
- The log keeps one free segment however short the room is, and goes on in that when its present one cannot grow. So leaders stay, and reads are confirmed.
- While the disks are that full, a node logs 1,024 more requests and then says that it is busy. Refusals would otherwise use up that segment.

**Options that lost.** Going on after a failed sync too. That was built first, and the tests of power cuts rightly demand that no such failure is passed over. The rest were not built. A ballast file: a program that goes on writing takes its room too. Asking `statvfs` before each write: fjall flushes in its own threads, and the disk can fill meanwhile. Reopening the store within the process: snapshots hold it open.

**Cost.** One restart once there is room. Any failure of fjall's workers now gets such a restart too, since fjall does not say what it was. A node that is started on a full disk waits.

**Open again.** In one of two full runs of the tests, its script found no read served, though no voter had exited. The cause is not known.

**Left.** Reads last for as long as the 8 to 16 MiB that the log holds. Elections and seals take a little of that, and how long it lasts was not measured.

**Tests.** `voters-exit-when-another-program-fills-their-disks.py`; `a_node_with_a_full_disk_says_so_and_returns_with_the_room_having_lost_nothing`, which used to require the exit.
