# 2403: a paused voter that had run elsewhere voted, and a saved file was lost

**Found by** the review of f470ff93.

**Showed.** A voter's machine froze, and the node ran on a spare. Then the first machine thawed. It was told that its disk was old, but helped to elect a leader that lacked a saved file.

**Cause.** `distrust_disk` did nothing in a process that had begun its own lineage, as the first process after any reboot has. And an unapplied proof with the process's nonce would have proven it again.

**Fix.** One mechanism mends this, [2404](2404-a-majority-that-was-told-of-its-old-disks-served.md) and [2405](2405-a-thawed-voter-confirmed-stale-reads.md). It is in `node/old_disk.rs` and `node/serials.rs`.
- An echo that is ahead of the process's own serial makes it go on as a new process: a new nonce, a new lineage, new links and no proofs. Peers see a restart, and forget what it had acknowledged.
- A lower echo is of an earlier process. It takes no proof away that this process has earned.
- A voter that knows of a later generation of a node drops that node's messages. One that learns of it by hearsay forgets its acknowledgements, and gives up an election in which it may have counted its vote. Five voters need that, since the candidate need not be among those who know.

**Option that lost.** Storing the loss and exiting. It is simpler, but a node without a supervisor would stay down.

**Cost.** None that we know of.

**Tests.** `a_paused_voter_that_has_run_elsewhere_stops_counting_and_remembers_that`, `it_counts_again_without_a_restart_once_it_has_caught_up`; `2403-paused-machine-of-a-moved-voter-loses-saved-files.py`.
