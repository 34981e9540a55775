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

**It showed again.** In one of two full runs of the tests, its script found no read served, though no voter had exited. A listing of the logs' directories showed voters with no spare segment at all. The first spare was made two seconds after a start, and the script restarts the voters just before it fills their disks. A leader then took a write into its memory that no voter could store. It stepped down, nobody could be elected, and a log with an uncommitted entry confirms no read. Shrinking the disks at once makes that happen every time. The failed run's own logs were not kept, so this is the likeliest cause of it and not a proven one.

**The second fix.**
- A node makes its spare before it serves.
- A free segment counts as a spare only if it has its full length. One that an earlier process had left after a few kilobytes passed for one, and is now extended.
- A log with under 2 MiB left, on a disk that has no more, is *out of room*, and its envelopes say so. A leader refuses commands as busy if it or most voters are, and hands over if another has room. Before, ticks and refusals were logged until one of them stuck, which stopped reads in the same way.

A start now writes 8 MiB before it serves, and an idle log takes 16 MiB where it took 8.

**Limits.** Seals and elections use up the last 2 MiB in time. After that no leader can be elected, and reads need the present leader or all voters. A user's quota on the disk is invisible to `statvfs`, so there only the spare helps.

**Tests.** `2307-reads-stop-if-the-disks-fill-just-after-a-start.py`; `logs_that_are_out_of_room_are_given_no_entry_that_would_stop_reads`; `a_segment_that_a_process_left_early_does_not_pass_for_a_spare`; `2307-voters-exit-when-another-program-fills-their-disks.py`; `a_node_with_a_full_disk_says_so_and_returns_with_the_room_having_lost_nothing`, which used to require the exit.
